//! Makes the kernel refuse the users who may not join a domain. A peer that only the service refuses can still fill
//! the socket's backlog, and queue descriptors whose `close` blocks.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use coldpool_protocol::DomainName;
use rustix::fs::XattrFlags;

use crate::DomainConfig;

// From `linux/posix_acl.h` and `linux/posix_acl_xattr.h`.
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
const ACL_VERSION: u32 = 2;
const ACL_USER_OBJ: u16 = 0x01;
const ACL_USER: u16 = 0x02;
const ACL_GROUP_OBJ: u16 = 0x04;
const ACL_GROUP: u16 = 0x08;
const ACL_MASK: u16 = 0x10;
const ACL_OTHER: u16 = 0x20;
const ACL_UNDEFINED_ID: u32 = u32::MAX;
/// Enough to connect, and marks the entry of a user who may not join.
const ACL_WRITE: u16 = 0o2;
const ACL_READ_WRITE: u16 = 0o6;

pub fn restrict_socket(path: &Path, config: &DomainConfig) -> io::Result<()> {
    // This also clears the mask of an earlier ACL.
    let restrict_to_owner = || fs::set_permissions(path, Permissions::from_mode(0o600));
    if config.is_closed() && rustix::process::geteuid().is_root() {
        return restrict_to_owner();
    }
    match write_acl(path, config, []) {
        Err(rustix::io::Errno::OPNOTSUPP) if config.is_closed() => restrict_to_owner(),
        // The check of the peer's credentials still keeps other users out of the domain.
        Err(rustix::io::Errno::OPNOTSUPP) => {
            tracing::warn!(domain = %config.name, "runtime_dir has no POSIX ACLs, so any user can fill this socket");
            fs::set_permissions(path, Permissions::from_mode(0o666))
        }
        result => result.map_err(|errno| {
            io::Error::other(format!("cannot set a POSIX ACL for users and groups: {errno}"))
        }),
    }
}

/// Returns a domain with the users and groups that [`restrict_socket`] has last allowed on `path`.
pub fn read_socket_policy(path: &Path, name: DomainName) -> DomainConfig {
    let mut bytes = vec![0; 64 << 10];
    let length = rustix::fs::getxattr(path, ACL_ATTRIBUTE, &mut bytes).unwrap_or(0);
    let entries = bytes.get(size_of_val(&ACL_VERSION)..length).unwrap_or_default().as_chunks::<8>().0;
    let list_ids = |tag: u16| {
        let prefix = [tag, ACL_READ_WRITE].map(u16::to_le_bytes);
        let entries = entries.iter().filter(|entry| entry.starts_with(prefix.as_flattened()));
        entries.map(|[_, _, _, _, id @ ..]| u32::from_le_bytes(*id)).collect()
    };
    DomainConfig {
        allowed_uids: list_ids(ACL_USER),
        allowed_gids: list_ids(ACL_GROUP),
        ..DomainConfig::new(name)
    }
}

/// Lets `former_uids` connect too, but [`read_socket_policy`] leaves them out.
pub fn write_acl(
    path: &Path,
    config: &DomainConfig,
    former_uids: impl IntoIterator<Item = u32>,
) -> rustix::io::Result<()> {
    let former_users = former_uids.into_iter().map(|uid| ((ACL_USER, uid), ACL_WRITE));
    // Root is listed because a VMM can run as root without CAP_DAC_OVERRIDE.
    let users = config.allowed_uids.iter().chain(&[0]).map(|uid| ((ACL_USER, *uid), ACL_READ_WRITE));
    let groups = config.allowed_gids.iter().map(|gid| ((ACL_GROUP, *gid), ACL_READ_WRITE));
    let classes =
        [(ACL_USER_OBJ, ACL_READ_WRITE), (ACL_GROUP_OBJ, 0), (ACL_MASK, ACL_READ_WRITE), (ACL_OTHER, 0)]
            .map(|(tag, permissions)| ((tag, ACL_UNDEFINED_ID), permissions));
    let mut entries = BTreeMap::from(classes);
    entries.extend(former_users.chain(users).chain(groups));
    let mut bytes = ACL_VERSION.to_le_bytes().to_vec();
    for ((tag, id), permissions) in entries {
        bytes.extend([tag, permissions].into_iter().flat_map(u16::to_le_bytes).chain(id.to_le_bytes()));
    }
    rustix::fs::setxattr(path, ACL_ATTRIBUTE, &bytes, XattrFlags::empty())
}
