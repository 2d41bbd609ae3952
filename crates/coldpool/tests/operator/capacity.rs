//! `coldpool capacity`, against what the service then admits.

use anyhow::Result;

use crate::support::{run_against, start_service};

#[test]
fn a_size_without_a_unit_or_a_dead_service_is_never_a_yes() -> Result<()> {
    let mut service = start_service(&[])?;
    run_against(&service, &["capacity", "--vm-size=2048"]).assert_failure("has no unit");
    run_against(&service, &["capacity", "--vm-size=0"]).assert_failure("must be above 0");
    service.kill();
    run_against(&service, &["capacity", "--vm-size=1M"]).assert_failure("does not answer");
    Ok(())
}
