//! Makes the kernel refuse the users who may not join a domain. A peer that only the service refuses can still fill
//! the socket's backlog, and queue descriptors whose `close` blocks.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::XattrFlags;

use crate::DomainConfig;

// From `linux/posix_acl.h` and `linux/posix_acl_xattr.h`.
const ACL_VERSION: u32 = 2;
const ACL_USER_OBJ: u16 = 0x01;
const ACL_USER: u16 = 0x02;
const ACL_GROUP_OBJ: u16 = 0x04;
const ACL_GROUP: u16 = 0x08;
const ACL_MASK: u16 = 0x10;
const ACL_OTHER: u16 = 0x20;
const ACL_UNDEFINED_ID: u32 = u32::MAX;
const ACL_READ_WRITE: u16 = 0o6;

pub fn restrict_socket(path: &Path, config: &DomainConfig) -> io::Result<()> {
    if config.is_closed() {
        // This also clears the mask of an earlier ACL.
        return fs::set_permissions(path, Permissions::from_mode(0o600));
    }
    rustix::fs::setxattr(path, "system.posix_acl_access", &encode_acl(config), XattrFlags::empty())
        .map_err(|errno| io::Error::other(format!("cannot set a POSIX ACL for users and groups: {errno}")))
}

fn encode_acl(config: &DomainConfig) -> Vec<u8> {
    // Root is listed because a VMM can run as root without CAP_DAC_OVERRIDE.
    let users = config.allowed_uids.iter().chain(&[0]).map(|uid| (ACL_USER, *uid));
    let groups = config.allowed_gids.iter().map(|gid| (ACL_GROUP, *gid));
    let classes = [ACL_USER_OBJ, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER].map(|tag| (tag, ACL_UNDEFINED_ID));
    let mut bytes = ACL_VERSION.to_le_bytes().to_vec();
    for (tag, id) in users.chain(groups).chain(classes).collect::<BTreeSet<_>>() {
        let permissions = if matches!(tag, ACL_GROUP_OBJ | ACL_OTHER) { 0 } else { ACL_READ_WRITE };
        bytes.extend([tag, permissions].into_iter().flat_map(u16::to_le_bytes).chain(id.to_le_bytes()));
    }
    bytes
}
