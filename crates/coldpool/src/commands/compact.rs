//! `coldpool compact`: collects garbage and recompresses every segment now.

use std::cell::Cell;
use std::io::{self, Write};
use std::thread;
use std::time::{Duration, Instant};

use coldpool_operator::OperatorRequest;

use crate::operation::{OperationOptions, POLL_INTERVAL};
use crate::text_table::format_bytes;
use crate::vm_process::has_awaited_vm;

/// New evictions can also enlarge the pool, so the wait for it to shrink is limited.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// Rewrite the pool at its highest density now
///
/// The service does the same by itself as segments age or lose their pages.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: OperationOptions,
}

pub fn execute(Arguments { options }: Arguments) -> anyhow::Result<()> {
    let status = options.service.send_request(&OperatorRequest::Compact)?;
    let initial_bytes = status.usage.object_bytes;
    let (instance_id, has_missed_vm) = (status.instance_id, Cell::new(false));
    let status = options.wait_for_completion("compacting", status, |status| {
        anyhow::ensure!(
            status.instance_id == instance_id,
            "the service restarted during the compaction; repeat the command"
        );
        // The service selects the segments when its recovery ends.
        has_missed_vm.set(has_missed_vm.get() || !status.is_recovering && has_awaited_vm(status));
        Ok(Some(status.compaction.requested_bytes).filter(|byte_count| *byte_count > 0))
    })?;
    // A VM that shares pages closes its old segments only between two of its publications.
    let (mut final_bytes, deadline) = (status.usage.object_bytes, Instant::now() + RELEASE_TIMEOUT);
    while final_bytes > initial_bytes && Instant::now() < deadline {
        thread::sleep(POLL_INTERVAL);
        let Ok(summary) = options.service.send_request(&OperatorRequest::GetSummary) else { break };
        final_bytes = summary.usage.object_bytes;
    }
    let [size_before, size_now] = [initial_bytes, final_bytes].map(format_bytes);
    writeln!(io::stdout(), "stored {size_before} before, {size_now} now")?;
    anyhow::ensure!(
        status.compaction.skipped_bytes == 0,
        "{} were not compacted: a VM that holds them is paused, is disconnected or lost its ledger record, the budget has no capacity, or the service has logged a failed round",
        format_bytes(status.compaction.skipped_bytes)
    );
    anyhow::ensure!(
        !has_missed_vm.get(),
        "the segments of a VM were not compacted, because it has not reconnected since the service restarted"
    );
    Ok(())
}
