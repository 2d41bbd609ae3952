//! One file per client that records what it was granted, written before the grant is sent.
//!
//! The client holds a shared `flock` on its record, which the kernel drops when it dies. So a restarted
//! service knows which records still count, even those of paused clients.
//!
//! A record is `version (u16) | postcard(write time, Record) | XXH3-64 of the preceding bytes`, little-endian.
//! Its extension and a second such checksum may follow. Later bytes are left over from a longer record and mean nothing.
//!
//! After each write, the file gets an extended attribute whose name has the write time. An older copy that overwrites
//! the file does not remove it, and is thus recognized. A record that is newer than its attribute is valid: the service
//! was killed in between, or was of an earlier release.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use coldpool_protocol::ClientId;
use rustix::fs::{XattrFlags, flistxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_64;

use super::directory::inherit_owner;
use crate::core::Record;

const LEDGER_VERSION: u16 = 1;
/// A file whose change time is later than its record's write time by more than this was replaced by
/// something other than the service, for example by an older copy.
const MAX_WRITE_DURATION: Duration = Duration::from_millis(20);
/// The write time in nanoseconds follows.
const ATTRIBUTE_PREFIX: &str = "user.coldpool.written.";

/// `write_time` is the time since the Unix epoch.
fn encode_record(write_time: Duration, record: &Record) -> Vec<u8> {
    let mut bytes = postcard::to_extend(&(write_time, record), LEDGER_VERSION.to_le_bytes().to_vec())
        .expect("a record is serializable");
    bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
    if let Some(extension) = &record.extension {
        bytes = postcard::to_extend(extension, bytes).expect("an extension is serializable");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
    }
    bytes
}

fn decode_record(bytes: &[u8]) -> Option<(Duration, Record)> {
    let ((write_time, record), rest) =
        take_checked_value(bytes, bytes.strip_prefix(&LEDGER_VERSION.to_le_bytes())?)?;
    Some((
        write_time,
        Record { extension: take_checked_value(bytes, rest).map(|(value, _)| value), ..record },
    ))
}

/// Decodes the start of `suffix`, if the checksum of all preceding `bytes` follows it. Also returns the rest.
fn take_checked_value<'a, T: DeserializeOwned>(bytes: &[u8], suffix: &'a [u8]) -> Option<(T, &'a [u8])> {
    let (value, rest) = postcard::take_from_bytes(suffix).ok()?;
    Some((value, rest.strip_prefix(&XxHash3_64::oneshot(&bytes[..bytes.len() - rest.len()]).to_le_bytes())?))
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn is_current(file: &File, write_time: Duration) -> io::Result<bool> {
    let metadata = file.metadata()?;
    let change_time = Duration::from_secs(metadata.ctime().unsigned_abs())
        + Duration::from_nanos(metadata.ctime_nsec().unsigned_abs());
    Ok(change_time.saturating_sub(write_time) <= MAX_WRITE_DURATION)
}

/// Returns the write times, in nanoseconds, that the file's attributes name.
fn list_write_times(file: &File) -> Vec<u128> {
    let mut buffer = [0; 1024];
    let length = flistxattr(file, &mut buffer).unwrap_or(0);
    let parse_name = |name| str::from_utf8(name).ok()?.strip_prefix(ATTRIBUTE_PREFIX)?.parse().ok();
    buffer[..length].split(|byte| *byte == 0).filter_map(parse_name).collect()
}

/// Without extended attributes, only the change time shows that a record is stale.
fn set_write_time(file: &File, write_time: Duration) {
    // Those of later times go too, because the clock may have been set back.
    for nanoseconds in list_write_times(file) {
        let _ = fremovexattr(file, format!("{ATTRIBUTE_PREFIX}{nanoseconds}"));
    }
    let _ = fsetxattr(file, format!("{ATTRIBUTE_PREFIX}{}", write_time.as_nanos()), &[], XattrFlags::empty());
}

/// `get_time` returns the time since the Unix epoch. A starved service writes again, so that its record is believed.
fn write_current_record(
    file: &File,
    record: &Record,
    mut get_time: impl FnMut() -> Duration,
) -> io::Result<()> {
    for _ in 0..8 {
        let write_time = get_time();
        file.write_all_at(&encode_record(write_time, record), 0)?;
        set_write_time(file, write_time);
        if is_current(file, write_time)? {
            break;
        }
    }
    Ok(())
}

/// After a memory error, tmpfs fails each write to that page. A truncation drops the page, and keeps the client's lock.
fn write_over_damaged_pages(file: &File, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
    match write() {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
            file.set_len(0).and_then(|()| write())
        }
        result => result,
    }
}

pub struct Ledger {
    directory: PathBuf,
}

impl Ledger {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Returns the intact records of live clients, and deletes those of dead ones.
    pub fn load_records(&self) -> io::Result<Vec<(ClientId, Record)>> {
        let mut records = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let Ok(id) = u128::from_str_radix(&entry?.file_name().to_string_lossy(), 16).map(ClientId) else {
                continue;
            };
            if self.is_locked(id) != Some(true) {
                self.remove_record(id);
            } else if let Some(record) = self.read_record(id).unwrap_or_default() {
                records.push((id, record));
            } else {
                tracing::warn!(
                    "ignoring a ledger record that is unreadable, damaged, stale or of another version"
                );
            }
        }
        Ok(records)
    }

    fn read_record(&self, id: ClientId) -> io::Result<Option<Record>> {
        let (mut file, mut bytes) = (File::open(self.get_path(id))?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let Some((write_time, record)) = decode_record(&bytes) else { return Ok(None) };
        let is_latest = list_write_times(&file).iter().all(|time| *time <= write_time.as_nanos());
        Ok((is_latest && is_current(&file, write_time)?).then_some(record))
    }

    /// Writes in place, because the client's lock belongs to the inode.
    pub fn write_record(&self, id: ClientId, record: &Record) -> io::Result<()> {
        // Without NONBLOCK, a lease on the client's description would stall the event loop.
        let flags = rustix::fs::OFlags::NONBLOCK.bits().cast_signed();
        let open = || {
            File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .custom_flags(flags)
                .open(self.get_path(id))
        };
        let file = open().or_else(|error| {
            match error.kind() {
                // The directory was deleted under the running service.
                io::ErrorKind::NotFound => fs::DirBuilder::new().mode(0o700).create(&self.directory)?,
                // A service of another user wrote the record. The handshake gives the client a lock on the new one.
                io::ErrorKind::PermissionDenied => fs::remove_file(self.get_path(id))?,
                _ => return Err(error),
            }
            open()
        })?;
        if file.metadata()?.len() == 0 {
            inherit_owner(&self.get_path(id));
        }
        write_over_damaged_pages(&file, || write_current_record(&file, record, get_unix_time))
    }

    /// Returns a locked, read-only description of the record for its client to hold.
    pub fn lock_record(&self, id: ClientId) -> io::Result<OwnedFd> {
        let file = File::open(self.get_path(id))?;
        file.try_lock_shared()?;
        Ok(file.into())
    }

    /// Whether any process holds the record's lock; `None` if the file is gone.
    pub fn is_locked(&self, id: ClientId) -> Option<bool> {
        match File::open(self.get_path(id)) {
            Ok(file) => {
                Some(matches!(file.try_lock(), Err(TryLockError::WouldBlock | TryLockError::Error(_))))
            }
            Err(error) => (error.kind() != io::ErrorKind::NotFound).then_some(true),
        }
    }

    pub fn remove_record(&self, id: ClientId) {
        let _ = fs::remove_file(self.get_path(id));
    }

    fn get_path(&self, id: ClientId) -> PathBuf {
        self.directory.join(format!("{:032x}", id.0))
    }
}

#[cfg(test)]
mod tests {
    use coldpool_protocol::HeldSegment;
    use coldpool_segment::{DomainId, SegmentId};

    use super::*;

    const WRITE_TIME: Duration = Duration::new(1_800_000_000, 5);

    fn build_record() -> Record {
        Record {
            domain_id: DomainId(7),
            domain_name: "a".parse().unwrap(),
            vm_name: "vm".parse().unwrap(),
            pid: 300,
            allowance_bytes: 1 << 30,
            unpooled_bytes: 4096,
            segments: vec![HeldSegment { id: SegmentId(9), size: 100 }],
            extension: None,
        }
    }

    #[test]
    fn version_1_record_keeps_its_bytes() {
        let expected = include_bytes!("../../../../tests/fixtures/ledger/v1.bin");
        assert_eq!(encode_record(WRITE_TIME, &build_record()), expected);
        assert_eq!(decode_record(expected), Some((WRITE_TIME, build_record())));
    }

    #[test]
    fn extension_follows_version_1_and_ends_when_an_older_release_rewrites_the_record() {
        let extension = Some(crate::core::RecordExtension {
            domain: DomainId(1),
            scope_identity: DomainId(2),
            region_bytes: 3,
            has_exit_helper: true,
            spill_reserved_bytes: 4,
        });
        let record = Record { extension, ..build_record() };
        let mut bytes = encode_record(WRITE_TIME, &record);
        assert!(bytes.starts_with(&encode_record(WRITE_TIME, &build_record())));
        assert_eq!(decode_record(&bytes), Some((WRITE_TIME, record)));

        let later_time = WRITE_TIME + Duration::from_secs(1);
        let older_bytes = encode_record(later_time, &build_record());
        bytes[..older_bytes.len()].copy_from_slice(&older_bytes);
        assert_eq!(decode_record(&bytes), Some((later_time, build_record())));
    }

    #[test]
    fn record_with_any_flipped_byte_is_rejected() {
        let bytes = encode_record(WRITE_TIME, &build_record());
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert_eq!(decode_record(&damaged), None, "byte {index}");
        }
    }

    #[test]
    fn only_locked_and_current_records_are_loaded() {
        let directory = tempfile::tempdir().unwrap();
        let ledger = Ledger::new(directory.path().to_owned());
        [1, 2, 3].into_iter().for_each(|id| ledger.write_record(ClientId(id), &build_record()).unwrap());
        let stale_time = get_unix_time() - Duration::from_secs(3600);
        fs::write(ledger.get_path(ClientId(3)), encode_record(stale_time, &build_record())).unwrap();
        let _locks = [1, 3].map(|id| ledger.lock_record(ClientId(id)).unwrap());
        assert_eq!(ledger.load_records().unwrap(), [(ClientId(1), build_record())]);
        assert_eq!(ledger.is_locked(ClientId(2)), None);
    }

    #[test]
    fn record_that_is_overwritten_within_20_ms_is_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let (ledger, id) = (Ledger::new(directory.path().to_owned()), ClientId(1));
        let overwrite_record = |_| {
            let start_time = std::time::Instant::now();
            ledger.write_record(id, &Record { allowance_bytes: 0, ..build_record() }).unwrap();
            let first_version = fs::read(ledger.get_path(id)).unwrap();
            ledger.write_record(id, &build_record()).unwrap();
            fs::write(ledger.get_path(id), first_version).unwrap();
            start_time.elapsed() < MAX_WRITE_DURATION
        };
        assert!((0..10_000).any(overwrite_record), "no attempt was fast enough");
        assert_eq!(ledger.read_record(id).unwrap(), None, "the stale record is believed");
    }

    #[test]
    fn record_is_current_without_its_attribute_and_after_the_clock_was_set_back() {
        let directory = tempfile::tempdir().unwrap();
        let (ledger, id) = (Ledger::new(directory.path().to_owned()), ClientId(1));
        let file = File::create(ledger.get_path(id)).unwrap();
        set_write_time(&file, get_unix_time() + Duration::from_secs(3600));
        ledger.write_record(id, &build_record()).unwrap();
        assert_eq!(
            (ledger.read_record(id).unwrap(), list_write_times(&file).len()),
            (Some(build_record()), 1)
        );

        // As a service does that is killed before it sets the attribute. The time allows for a slow test.
        let later_time = get_unix_time() + Duration::from_secs(3600);
        file.write_all_at(&encode_record(later_time, &build_record()), 0).unwrap();
        assert_eq!(ledger.read_record(id).unwrap(), Some(build_record()));
    }

    #[test]
    fn record_with_a_damaged_page_is_written_again_and_keeps_its_lock() {
        let directory = tempfile::tempdir().unwrap();
        let (ledger, id) = (Ledger::new(directory.path().to_owned()), ClientId(1));
        ledger.write_record(id, &Record { allowance_bytes: 0, ..build_record() }).unwrap();
        let _lock = ledger.lock_record(id).unwrap();
        let file = File::options().write(true).open(ledger.get_path(id)).unwrap();
        // As tmpfs does for as long as the file has its poisoned page.
        let write = || match file.metadata()?.len() {
            0 => write_current_record(&file, &build_record(), get_unix_time),
            _ => Err(Errno::IO.into()),
        };
        write_over_damaged_pages(&file, write).unwrap();
        assert_eq!(ledger.load_records().unwrap(), [(id, build_record())]);
    }

    #[test]
    fn record_whose_write_was_delayed_is_written_again() {
        let directory = tempfile::tempdir().unwrap();
        let ledger = Ledger::new(directory.path().to_owned());
        let mut delays = [Duration::from_secs(1)].into_iter();
        let file = File::create(ledger.get_path(ClientId(1))).unwrap();
        write_current_record(&file, &build_record(), || get_unix_time() - delays.next().unwrap_or_default())
            .unwrap();
        assert_eq!(ledger.read_record(ClientId(1)).unwrap(), Some(build_record()));
    }
}
