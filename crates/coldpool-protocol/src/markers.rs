//! The thread names by which a service that has lost its ledger finds paused clients. Any user can read them.

use std::path::{Path, PathBuf};

pub const MARKER_THREAD_PREFIX: &str = "coldp-";

/// The socket itself is absent while the service is down, and its directory may be too.
fn resolve_socket_path(socket_path: &Path) -> PathBuf {
    let resolve =
        |ancestor: &Path| Some(ancestor.canonicalize().ok()?.join(socket_path.strip_prefix(ancestor).ok()?));
    socket_path.ancestors().skip(1).find_map(resolve).unwrap_or_else(|| socket_path.to_owned())
}

fn hash_path(path: &Path) -> u64 {
    twox_hash::XxHash3_64::oneshot(path.as_os_str().as_encoded_bytes())
}

/// Name of a thread that every client of the socket at the absolute `socket_path` runs.
pub fn get_marker_thread_name(socket_path: &Path) -> String {
    format!("{MARKER_THREAD_PREFIX}{:09x}", hash_path(&resolve_socket_path(socket_path)) >> 28)
}

/// The name of a second thread. It is the same for all domains of a runtime
/// directory, and ends with the size of the bases and shared segments that the client holds.
pub struct HostMarker {
    prefix: String,
}

/// The sizes have steps of at most an eighth.
fn decode_size(code: u8) -> usize {
    ((usize::from(code % 8) + 8) << (code / 8 + 17)) - (1 << 20)
}

impl HostMarker {
    /// `socket_path` is the absolute path of any domain's socket.
    pub fn new(socket_path: &Path) -> Self {
        let path = resolve_socket_path(socket_path);
        let domains_directory = path.ancestors().nth(2).unwrap_or(&path);
        Self { prefix: format!("coldp{:08x}", hash_path(domains_directory) >> 32) }
    }

    /// Rounds `held_bytes` up.
    pub fn format_name(&self, held_bytes: usize) -> String {
        let code = (0..u8::MAX).find(|code| decode_size(*code) >= held_bytes).unwrap_or(u8::MAX);
        format!("{}{code:02x}", self.prefix)
    }

    /// Returns the size in `thread_name`, if that is this marker.
    pub fn parse_name(&self, thread_name: &str) -> Option<usize> {
        u8::from_str_radix(thread_name.strip_prefix(&self.prefix)?.trim_end(), 16).ok().map(decode_size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_marker_bounds_the_size_for_all_domains_of_one_directory() {
        let [first, second, foreign] = ["/x/domains/a", "/x/domains/b", "/y/domains/a"]
            .map(|directory| HostMarker::new(&Path::new(directory).join("pool.sock")));
        for bytes in [0, 1, 5 << 20, (3 << 30) + 1, 1 << 45] {
            let name = first.format_name(bytes);
            assert_eq!((name.len(), foreign.parse_name(&name)), (15, None));
            assert!((bytes..=bytes + bytes / 8 + (128 << 10)).contains(&second.parse_name(&name).unwrap()));
        }
    }
}
