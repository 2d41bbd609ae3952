//! Makes the domains' sockets match a configuration, completely or not at all.

use coldpool_segment::DomainId;

use super::directory::{RuntimeDirectory, StartError};
use super::sockets::Sockets;
use crate::DomainConfig;

/// Returns the identities of `domains`. After an error, the sockets are still those of `previous_domains`.
pub fn open_domains(
    domains: &[DomainConfig],
    previous_domains: &[DomainConfig],
    directory: &RuntimeDirectory,
    sockets: &mut Sockets,
) -> Result<Vec<DomainId>, StartError> {
    let mut new_domains = Vec::new();
    let open_domain = |domain: &DomainConfig| {
        if let Some(id) = sockets.find_listening_domain(&domain.name) {
            return directory.update_socket_mode(domain).map(|()| id);
        }
        let (id, listener) = directory.open_domain(domain)?;
        new_domains.push((id, sockets.prepare_domain(domain.name.clone(), listener)?));
        Ok(id)
    };
    let identities = domains.iter().map(open_domain).collect::<Result<Vec<_>, _>>().inspect_err(|_| {
        previous_domains.iter().for_each(|domain| drop(directory.update_socket_mode(domain)));
    })?;
    new_domains.into_iter().for_each(|(id, domain)| sockets.add_domain(id, domain));
    sockets.retain_domains(&identities);
    Ok(identities)
}

/// Deletes the files of every domain without a listener.
pub fn delete_closed_domains(directory: &RuntimeDirectory, sockets: &Sockets) {
    for name in
        directory.list_domains().into_iter().filter(|name| sockets.find_listening_domain(name).is_none())
    {
        match directory.remove_domain(&name) {
            Ok(()) => tracing::info!(domain = %name, "removing the domain"),
            Err(error) => tracing::warn!(domain = %name, %error, "cannot delete the removed domain"),
        }
    }
}
