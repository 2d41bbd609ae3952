//! The NUMA policy of an address range, as `mbind` sets it.

use std::ffi::{c_int, c_ulong};
use std::io;
use std::ops::Range;

/// The largest `MAX_NUMNODES` of any kernel configuration.
const MAX_NODE_COUNT: usize = 1024;

const MPOL_MF_STRICT: usize = 1;
const MPOL_MF_MOVE: usize = 2;

/// Copies every present page of `addresses` to a new frame, and gives the range the policy `MPOL_LOCAL`.
///
/// Fails with `EIO` if the kernel holds an extra reference to one. No other unprivileged call shows that.
pub fn migrate_pages(addresses: Range<usize>) -> io::Result<()> {
    // No page is on a node of the empty mask, so none is skipped.
    MemoryPolicy { mode: libc::MPOL_LOCAL, ..MemoryPolicy::default() }
        .call_mbind(addresses, MPOL_MF_STRICT | MPOL_MF_MOVE)
}

/// The default value is the policy of a range that has none of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryPolicy {
    /// `MPOL_*` with its flags.
    mode: c_int,
    node_mask: [c_ulong; MAX_NODE_COUNT / c_ulong::BITS as usize],
}

impl MemoryPolicy {
    /// Allows allocations on `node` only.
    pub fn bind_to_node(node: usize) -> Self {
        let mut policy = Self { mode: libc::MPOL_BIND, ..Self::default() };
        policy.node_mask[node / c_ulong::BITS as usize] = 1 << (node % c_ulong::BITS as usize);
        policy
    }

    /// Returns the policy of the mapping at `address`. Where the call is refused, so is `mbind`, and the
    /// mapping has the default policy.
    pub fn get_at(address: usize) -> Self {
        const MPOL_F_ADDR: c_ulong = 2;
        let mut policy = Self::default();
        let (mode, node_mask) = (&raw mut policy.mode, policy.node_mask.as_mut_ptr());
        // SAFETY: the call writes only `mode` and `MAX_NODE_COUNT` bits of `node_mask`.
        unsafe {
            libc::syscall(libc::SYS_get_mempolicy, mode, node_mask, MAX_NODE_COUNT, address, MPOL_F_ADDR)
        };
        policy
    }

    /// Applies the policy to future allocations in `addresses`.
    pub fn apply_to(&self, addresses: Range<usize>) -> io::Result<()> {
        self.call_mbind(addresses, 0)
    }

    /// Undoes the change of policy and placement of [`migrate_pages`].
    pub fn restore_placement(&self, addresses: Range<usize>) -> io::Result<()> {
        let has_nodes = self.node_mask.iter().any(|word| *word != 0);
        self.call_mbind(addresses, if has_nodes { MPOL_MF_MOVE } else { 0 })
    }

    fn call_mbind(&self, addresses: Range<usize>, flags: usize) -> io::Result<()> {
        let (start, length, node_mask) = (addresses.start, addresses.len(), self.node_mask.as_ptr());
        // SAFETY: the call reads one bit fewer of `node_mask` than it is told, and changes no content of memory.
        match unsafe {
            libc::syscall(libc::SYS_mbind, start, length, self.mode, node_mask, MAX_NODE_COUNT + 1, flags)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
