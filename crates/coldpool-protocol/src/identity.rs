//! The identity of an isolated VM's trust domain.

use coldpool_segment::DomainId;

use crate::ClientId;

/// The identity of an isolated client's scope. It reveals nothing of `id`, which only that client knows.
pub fn derive_identity(id: ClientId) -> DomainId {
    let input = [b"coldpool isolated scope".as_slice(), &id.0.to_le_bytes()].concat();
    let digest = ring::digest::digest(&ring::digest::SHA256, &input);
    DomainId(u128::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes")))
}
