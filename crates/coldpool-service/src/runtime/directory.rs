//! The files in the runtime directory, other than the ledger's records.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, lchown};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};

use coldpool_linux::process::generate_random;
use coldpool_linux::socket::PacketListener;
use coldpool_protocol::{DomainName, EvictionMode, paths};
use coldpool_segment::DomainId;

use super::socket_access::{read_socket_policy, restrict_socket, write_acl};
use crate::config::{ConfigError, DomainConfig};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("{0}")]
    SpillDirectory(String),
    #[error("another service is already running on runtime directory {}", .0.display())]
    AlreadyRunning(PathBuf),
    #[error("cannot set up {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("the runtime directory cannot change without a restart")]
    RuntimeDirectoryChanged,
    #[error("cannot set up the event loop: {0}")]
    EventLoop(#[from] io::Error),
}

/// Runs `operation` on `path`, and names the path in its error.
fn set_up<T>(path: &Path, operation: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, StartError> {
    operation(path).map_err(|cause| StartError::File { path: path.to_owned(), cause })
}

pub struct RuntimeDirectory {
    path: PathBuf,
    /// Held for the life of the service; the kernel drops it when the process dies.
    lock: File,
}

impl RuntimeDirectory {
    pub fn lock(path: &Path) -> Result<Self, StartError> {
        let path = set_up(path, |path| std::path::absolute(path))?;
        if !path.is_dir() {
            set_up(&path, |path| create_directory(path, 0o755))?;
        }
        // Not the directory itself, which any user could lock.
        let lock_path = path.join("lock");
        let lock = set_up(&lock_path, |path| {
            let file = File::create(path)?;
            inherit_owner(path);
            file.set_permissions(Permissions::from_mode(0o600)).map(|()| file)
        })?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(StartError::AlreadyRunning(path)),
            Err(TryLockError::Error(cause)) => return Err(StartError::File { path: lock_path, cause }),
        }
        set_up(&paths::get_domains_directory(&path), |path| create_subdirectory(path, 0o711))?;
        let directory = Self { path, lock };
        set_up(&directory.get_removed_directory(), |path| create_subdirectory(path, 0o700))?;
        // The file gets its block now, so that the mode can change even when the file system is full.
        let _ = directory.write_mode_override(directory.read_mode_override());
        Ok(directory)
    }

    pub fn get_lock(&self) -> RawFd {
        self.lock.as_raw_fd()
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn create_ledger_directory(&self) -> Result<PathBuf, StartError> {
        set_up(&self.path.join("ledger"), |path| create_subdirectory(path, 0o700).map(|()| path.to_owned()))
    }

    pub fn bind_operator_socket(&self) -> Result<UnixListener, StartError> {
        bind_socket(&coldpool_operator::get_operator_socket_path(&self.path), 0o600, |path| {
            let listener = UnixListener::bind(path)?;
            listener.set_nonblocking(true).map(|()| listener)
        })
    }

    /// Creates the domain's directory and socket, and returns its identity, which is new if the directory is.
    pub fn open_domain(&self, config: &DomainConfig) -> Result<(DomainId, PacketListener), StartError> {
        let directory = paths::get_domain_directory(&self.path, &config.name);
        set_up(&directory, |path| create_subdirectory(path, 0o711))?;
        let id = set_up(&directory.join("identity"), |path| {
            if let Some(id) =
                fs::read_to_string(path).ok().and_then(|text| u128::from_str_radix(text.trim(), 16).ok())
            {
                return Ok(DomainId(id));
            }
            let id = DomainId(generate_random()?);
            fs::write(path, format!("{id}\n"))?;
            inherit_owner(path);
            Ok(id)
        })?;
        let socket_path = paths::get_domain_socket_path(&self.path, &config.name);
        let listener = bind_socket(&socket_path, 0o600, PacketListener::bind)?;
        self.update_socket_mode(config).map(|()| (id, listener))
    }

    pub fn update_socket_mode(&self, config: &DomainConfig) -> Result<(), StartError> {
        let path = paths::get_domain_socket_path(&self.path, &config.name);
        set_up(&path, |path| restrict_socket(path, config))
    }

    /// Does nothing without POSIX ACLs.
    pub fn allow_former_users(&self, config: &DomainConfig, uids: impl IntoIterator<Item = u32>) {
        let _ = write_acl(&paths::get_domain_socket_path(&self.path, &config.name), config, uids);
    }

    /// Returns `domains` with the users and groups that their sockets allow now.
    pub fn read_socket_policies(&self, domains: &[DomainConfig]) -> Vec<DomainConfig> {
        let read_policy = |DomainConfig { name, .. }: &DomainConfig| {
            read_socket_policy(&paths::get_domain_socket_path(&self.path, name), name.clone())
        };
        domains.iter().map(read_policy).collect()
    }

    /// The domains that have a directory.
    pub fn list_domains(&self) -> Vec<DomainName> {
        list_domain_names(&paths::get_domains_directory(&self.path))
    }

    /// False for a directory that a removed domain has left.
    pub fn has_identity(&self, name: &DomainName) -> bool {
        paths::get_domain_directory(&self.path, name).join("identity").exists()
    }

    /// The removed domains that may still have VMs, and those that are about to be removed because `domains` lacks them.
    pub fn list_removed_domains(&self, domains: &[DomainConfig]) -> Vec<DomainConfig> {
        let directory = self.get_removed_directory();
        let removed =
            list_domain_names(&directory).into_iter().map(|name| (directory.join(name.as_str()), name));
        let names =
            self.list_domains().into_iter().filter(|name| domains.iter().all(|domain| domain.name != *name));
        let unlisted = names.map(|name| (paths::get_domain_socket_path(&self.path, &name), name));
        removed.chain(unlisted).map(|(path, name)| read_socket_policy(&path, name)).collect()
    }

    pub fn forget_removed_domain(&self, name: &DomainName) {
        let _ = fs::remove_file(self.get_removed_directory().join(name.as_str()));
    }

    fn get_removed_directory(&self) -> PathBuf {
        self.path.join("removed-domains")
    }

    /// Deletes the domain's identity, so that a later domain of the same name is a different one.
    pub fn remove_domain(&self, name: &DomainName) -> Result<(), StartError> {
        let directory = paths::get_domain_directory(&self.path, name);
        set_up(&directory.join("identity"), remove_file)?;
        // The socket's name and ACL let a service without a ledger find the domain's VMs, which cannot reconnect.
        let new_path = self.get_removed_directory().join(name.as_str());
        set_up(&paths::get_domain_socket_path(&self.path, name), |path| {
            ignore_absence(fs::rename(path, new_path))
        })?;
        // The directory stays if the operator has put something there or mounted it elsewhere.
        let _ = fs::remove_dir(directory);
        Ok(())
    }

    pub fn read_mode_override(&self) -> Option<EvictionMode> {
        serde_json::from_slice(&fs::read(self.get_mode_path()).ok()?).ok()?
    }

    pub fn write_mode_override(&self, mode: Option<EvictionMode>) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(self.get_mode_path())?;
        inherit_owner(&self.get_mode_path());
        file.write_all_at(format!("{:16}", serde_json::to_string(&mode)?).as_bytes(), 0)
    }

    fn get_mode_path(&self) -> PathBuf {
        self.path.join("eviction-mode")
    }
}

fn list_domain_names(directory: &Path) -> Vec<DomainName> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}

/// Gives `path` to the owner of its directory, so that a service of that user can follow one of root.
pub fn inherit_owner(path: &Path) {
    if let Some(Ok(parent)) = path.parent().map(fs::metadata) {
        // Only root is permitted to.
        let _ = lchown(path, Some(parent.uid()), None);
    }
}

fn create_subdirectory(path: &Path, mode: u32) -> io::Result<()> {
    create_directory(path, mode).map(|()| inherit_owner(path))
}

fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    fs::create_dir_all(path)?;
    fs::set_permissions(path, Permissions::from_mode(mode))
}

fn remove_file(path: &Path) -> io::Result<()> {
    ignore_absence(fs::remove_file(path))
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn bind_socket<T>(
    path: &Path,
    mode: u32,
    bind: impl FnOnce(&Path) -> io::Result<T>,
) -> Result<T, StartError> {
    if std::os::unix::net::SocketAddr::from_pathname(path).is_err() {
        return Err(ConfigError::SocketPathLength(path.to_owned()).into());
    }
    set_up(path, |path| {
        remove_file(path)?;
        let listener = bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(mode)).map(|()| listener)
    })
}
