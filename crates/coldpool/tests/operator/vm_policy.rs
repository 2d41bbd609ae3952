//! `coldpool set`.

use anyhow::Result;

use crate::support::{run_against, start_service};

#[test]
fn set_refuses_a_missing_or_ambiguous_value() -> Result<()> {
    let service = start_service(&[])?;
    run_against(&service, &["set", "vm"]).assert_failure("--idle-threshold");
    run_against(&service, &["set", "vm", "--min-resident=512"]).assert_failure("has no unit");
    run_against(&service, &["set", "vm", "--idle-threshold=10M"]).assert_failure("M means months");
    run_against(&service, &["set", "vm", "--idle-threshold=10m"]).assert_failure("no VM has the name");
    Ok(())
}
