//! Tests of open bugs, which are expected to fail.

use anyhow::{Result, bail};

/// Passes only if `result` is an error whose message contains `symptom`, so a fix of the bug fails the test.
pub fn expect_failure(symptom: &str, result: Result<()>) -> Result<()> {
    match result {
        Ok(()) => bail!("expected a failure with {symptom:?}; if the bug is fixed, remove its known issue"),
        Err(error) if format!("{error:#}").contains(symptom) => Ok(()),
        Err(error) => Err(error.context(format!("expected a failure with {symptom:?}"))),
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn only_the_symptom_is_accepted() {
        assert!(expect_failure("stale", Err(anyhow!("3 stale pages").context("read"))).is_ok());
        assert!(expect_failure("stale", Err(anyhow!("cannot connect"))).is_err());
        assert!(expect_failure("stale", Ok(())).is_err());
    }
}
