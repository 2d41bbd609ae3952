//! The paths of the domains in a runtime directory.

use std::path::{Path, PathBuf};

use crate::DomainName;

pub fn get_domains_directory(runtime_directory: &Path) -> PathBuf {
    runtime_directory.join("domains")
}

pub fn get_domain_directory(runtime_directory: &Path, domain: &DomainName) -> PathBuf {
    get_domains_directory(runtime_directory).join(domain.as_str())
}

pub fn get_domain_socket_path(runtime_directory: &Path, domain: &DomainName) -> PathBuf {
    get_domain_directory(runtime_directory, domain).join("pool.sock")
}
