//! The running VMs of users who were removed from a domain. They still need grants and commands, and must stay charged.
//!
//! Any process can pass for a client, so these are listed at the moment of the removal, in a file that outlives the
//! service. Their user can reach the socket only while one of them has no connection.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs;
use std::path::PathBuf;

use coldpool_protocol::DomainName;
use serde::{Deserialize, Serialize};

use super::directory::{RuntimeDirectory, inherit_owner};
use super::processes::{is_privileged, is_process_running, list_socket_clients, read_start_time, read_user};
use crate::DomainConfig;

/// A user who connects this often between two updates, beyond once for each VM, loses access until the next start.
/// The socket's backlog is 16 times as long.
const MAX_EXTRA_CONNECTION_COUNT: usize = 256;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Member {
    domain: DomainName,
    pid: u32,
    /// Tells the process from a later one with its pid.
    start_time: u64,
    uid: u32,
}

impl Member {
    fn is_running(&self) -> bool {
        read_start_time(self.pid) == Some(self.start_time)
    }
}

pub struct FormerMembers {
    path: PathBuf,
    members: BTreeSet<Member>,
    /// The users whom each socket lets in now, and how many more connections they may make before the next update.
    connection_credits: BTreeMap<DomainName, BTreeMap<u32, usize>>,
    flooding_uids: BTreeSet<u32>,
}

impl FormerMembers {
    pub fn load(directory: &RuntimeDirectory) -> Self {
        let path = directory.get_path().join("former-members");
        let members = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let mut members: BTreeSet<_> = members.unwrap_or_default();
        members.retain(Member::is_running);
        Self { path, members, connection_credits: BTreeMap::new(), flooding_uids: BTreeSet::new() }
    }

    pub fn is_member(&self, domain: &DomainName, pid: u32) -> bool {
        self.members.iter().any(|member| member.pid == pid && member.domain == *domain && member.is_running())
    }

    /// Adds the clients whom `domains` do not allow, if `previous_domains` did or they are among `known_clients`.
    pub fn add_members(
        &mut self,
        directory: &RuntimeDirectory,
        (previous_domains, domains): (&[DomainConfig], &[DomainConfig]),
        known_clients: &HashSet<(DomainName, u32)>,
    ) {
        let domains: BTreeMap<_, _> = domains.iter().map(|domain| (&domain.name, domain)).collect();
        let has_lost_account = |previous: &&DomainConfig| {
            domains.get(&previous.name).is_some_and(|domain| (*domain).clone().add_accounts(previous))
        };
        let reduced_domains: Vec<_> = previous_domains.iter().filter(has_lost_account).collect();
        let clients = list_socket_clients(directory.get_path(), &reduced_domains);
        let build_member = |(name, pid): &(DomainName, u32)| {
            let (start_time, (uid, groups)) = (read_start_time(*pid)?, read_user(*pid)?);
            let is_removed = !is_privileged(uid) && !domains.get(name)?.allows_user(uid, &groups);
            (is_removed && is_process_running(*pid)).then(|| Member {
                domain: name.clone(),
                pid: *pid,
                start_time,
                uid,
            })
        };
        let member_count = self.members.len();
        self.members.extend(clients.iter().chain(known_clients).filter_map(build_member));
        if self.members.len() > member_count
            && let Err(error) = self.save_members()
        {
            tracing::warn!(%error, "cannot list the VMs of removed users in {}", self.path.display());
        }
    }

    fn save_members(&self) -> std::io::Result<()> {
        let temporary_path = self.path.with_extension("new");
        fs::write(&temporary_path, serde_json::to_vec(&self.members)?)?;
        inherit_owner(&temporary_path);
        fs::rename(temporary_path, &self.path)
    }

    /// Opens each socket to the users of the members that are not among the connected clients, and closes it to the others.
    pub fn update_access(
        &mut self,
        directory: &RuntimeDirectory,
        domains: &[DomainConfig],
        list_connected_clients: impl FnOnce() -> HashSet<(DomainName, u32)>,
    ) {
        if self.members.is_empty() && self.connection_credits.is_empty() {
            return;
        }
        let connected_clients = list_connected_clients();
        let is_connected = |member: &Member| connected_clients.contains(&(member.domain.clone(), member.pid));
        self.members.retain(|member| is_connected(member) || member.is_running());
        let previous_credits = std::mem::take(&mut self.connection_credits);
        for member in &self.members {
            if !is_connected(member) && !self.flooding_uids.contains(&member.uid) {
                let credits = self.connection_credits.entry(member.domain.clone()).or_default();
                *credits.entry(member.uid).or_insert(MAX_EXTRA_CONNECTION_COUNT) += 1;
            }
        }
        // A reload replaces the ACLs, so even an unchanged one is written again.
        for domain in domains {
            let credits = self.connection_credits.get(&domain.name);
            if credits.is_some() || previous_credits.contains_key(&domain.name) {
                directory.allow_former_users(domain, credits.into_iter().flat_map(BTreeMap::keys).copied());
            }
        }
    }

    /// Returns true if `uid` has just lost its access, which [`Self::update_access`] must then apply.
    pub fn count_connection(&mut self, domain: &DomainName, uid: u32) -> bool {
        let Some(credit) = self.connection_credits.get_mut(domain).and_then(|credits| credits.get_mut(&uid))
        else {
            return false;
        };
        *credit = credit.saturating_sub(1);
        *credit == 0 && self.flooding_uids.insert(uid)
    }
}
