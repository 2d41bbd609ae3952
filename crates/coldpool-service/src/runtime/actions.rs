//! Executes the core's actions.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use coldpool_linux::memory_errors::{take_damaged_inodes, unblock_memory_errors};
use coldpool_linux::thread::spawn_critical_thread;
use coldpool_protocol::{ClientId, RefusalReason, ServiceMessage};
use coldpool_segment::SegmentId;

use super::Service;
use super::bases::log_skipped_base;
use super::rewrite::{RewriteBases, run_rewrite};
use super::segment_file::reopen_file;
use crate::core::{
    Action, Attachment, ConnectionKey, Event, Rewrite, RewriteError, SegmentKey, get_base_record_id,
};

impl Service {
    /// Passes `event` to the core, and executes all that follows from it.
    pub(super) fn dispatch(&mut self, event: Event) {
        let actions = self.core.handle_event(event, self.start_time.elapsed());
        self.execute_actions(actions);
    }

    pub(super) fn execute_actions(&mut self, actions: Vec<Action>) {
        let events: Vec<_> = actions.into_iter().filter_map(|action| self.execute_action(action)).collect();
        events.into_iter().for_each(|event| self.dispatch(event));
    }

    /// Returns the action's result, if it is known at once.
    fn execute_action(&mut self, action: Action) -> Option<Event> {
        match action {
            Action::WriteRecord { id, record, connection } => {
                let start_time = connection.and_then(|key| self.sockets.get_connection(key)?.start_time);
                self.client_processes.record_process(id, record.pid, start_time);
                let error = self.ledger.write_record(id, &record).err()?;
                return self.fail_connection(connection?, "write the ledger record", &error);
            }
            Action::Send { connection, message, attachments } => {
                match attachments
                    .into_iter()
                    .map(|attachment| self.open_attachment(connection, attachment))
                    .collect()
                {
                    Ok(descriptors) => self.sockets.send_message(connection, &message, descriptors),
                    Err(error) => {
                        return self.fail_connection(connection, "open a file for the client", &error);
                    }
                }
            }
            Action::Fetch { connection, identity, is_owned, segments } => {
                let message =
                    ServiceMessage::FetchSegments { segments: segments.iter().map(|(id, _)| *id).collect() };
                self.sockets.get_connection(connection)?.fetch = Some((identity, is_owned, segments));
                self.sockets.send_message(connection, &message, Vec::new());
            }
            Action::Disconnect { connection, refusal } => {
                self.sockets.end_connection(connection, refusal);
                return self
                    .sockets
                    .remove_closed_connection(connection)
                    .then_some(Event::SocketClosed(connection));
            }
            Action::CheckClient { client, id, pid } => match self.ledger.is_locked(id) {
                Some(true) => {}
                Some(false) => {
                    self.remove_records(id);
                    return Some(Event::ClientExited(client));
                }
                None => self.check_client_process(client, id, pid),
            },
            Action::CheckProcess(pid) => self.check_earlier_process(pid),
            Action::MeasureProcess { client, pid } => self.measure_client(client, pid),
            Action::CheckSpillDisk { connection, should_create } => {
                self.check_spill_disk(connection, should_create)
            }
            Action::Encode(encoding) => {
                let request = self.request.take().expect("only a valid request is encoded");
                self.encode_request(encoding, request);
            }
            Action::Seal(segment) => self.seal_segment(segment),
            Action::UpdateIndex(job) => {
                let mailbox = self.handle.0.clone();
                self.indexers.submit(move |_| mailbox.post_event(Event::IndexUpdated(job.apply_changes())));
            }
            Action::CloseSegment(segment) => {
                let result = self.segments.close_segment(segment);
                return self.report_unwatched_file(segment, result);
            }
            Action::VerifySegment(segment) => {
                self.segments.verify_segment(segment, self.bases.list_all_mappings())
            }
            Action::LoadBase { path, info } => self.bases.load_base(path, info),
            Action::VerifyBase(id) => self.bases.verify_copy(id),
            Action::CloseBase { id, key } => {
                let result = self.bases.close_copy(id, |file| self.segments.watch_deletion(file, key));
                return self.report_unwatched_file(key, result);
            }
            Action::LogSkippedBase { path, error } => log_skipped_base(&path, &error),
            Action::Rewrite(rewrite) => return self.begin_rewrite(*rewrite),
            Action::CancelRewrite(round) => self.cancellations.get(&round)?.store(true, Ordering::Relaxed),
            Action::FindDuplicates(search) => {
                let mailbox = self.handle.0.clone();
                self.segments.encoders.submit(move |_| {
                    let (round, sources) = (search.round, search.find_duplicates());
                    drop(search);
                    mailbox.post_event(Event::DuplicatesFound { round, sources });
                });
            }
            Action::Log { domain, text } => self.log.write_vm_line(domain, text),
            Action::LogRefusal { domain, pid, count, refusal } => {
                tracing::info!(%domain, pid, count, %refusal, "refusing a request");
            }
        }
        None
    }

    pub(super) fn remove_records(&mut self, id: ClientId) {
        for id in [id, get_base_record_id(id)] {
            self.ledger.remove_record(id);
            self.client_processes.remove_client(id);
        }
    }

    /// `result` is that of watching the file of `key` for its deletion.
    fn report_unwatched_file(
        &mut self,
        key: SegmentKey,
        result: io::Result<Option<SegmentKey>>,
    ) -> Option<Event> {
        let unwatched_key = result.unwrap_or_else(|error| {
            self.log.warn_once(format!("cannot watch released segments, so they count as freed: {error}"));
            Some(key)
        });
        unwatched_key.map(Event::SegmentDeleted)
    }

    /// The client reconnects and states what it has, which makes both sides agree again.
    fn fail_connection(
        &mut self,
        connection: ConnectionKey,
        operation: &str,
        error: &io::Error,
    ) -> Option<Event> {
        self.sockets.get_connection(connection)?.has_failed = true;
        let refusal =
            RefusalReason::Internal.with_detail(format_args!("the service cannot {operation}: {error}"));
        Some(Event::Disconnected { connection, refusal: Some(refusal) })
    }

    fn open_attachment(&mut self, key: ConnectionKey, attachment: Attachment) -> io::Result<OwnedFd> {
        match attachment {
            Attachment::LockedRecord(id) => self.ledger.lock_record(id),
            Attachment::Segment(segment) => self.segments.open_description(segment),
            Attachment::Base(id) => reopen_file(self.bases.get_file(id).ok_or(io::ErrorKind::NotFound)?),
            Attachment::SpillFile => {
                let connection = self.sockets.get_connection(key).ok_or(io::ErrorKind::NotConnected)?;
                let file = connection.new_spill_file.take().ok_or(io::ErrorKind::NotFound)?;
                Ok(connection.sent_spill_file.insert(file).file.try_clone()?.into())
            }
        }
    }

    fn check_spill_disk(&mut self, connection: Option<ConnectionKey>, should_create: bool) {
        let (Some(directory), mailbox) = (&mut self.spill_directory, self.handle.0.clone()) else { return };
        directory.check(should_create, move |result| {
            mailbox.post(move |service| {
                let (status, file) = result
                    .map(|(status, file)| (Ok(status), file))
                    .unwrap_or_else(|error| (Err(error), None));
                if let Some(connection) = connection.and_then(|key| service.sockets.get_connection(key)) {
                    connection.new_spill_file = file;
                }
                let result = status.map_err(|error| error.to_string());
                result.as_ref().err().into_iter().for_each(|error| service.log.warn_once(error.clone()));
                service.dispatch(Event::SpillDiskChecked { connection, result });
            });
        });
    }

    pub(super) fn report_deletions(&mut self) {
        self.segments
            .take_deleted_segments()
            .into_iter()
            .for_each(|key| self.dispatch(Event::SegmentDeleted(key)));
    }

    /// Stops offering the segments and bases whose mappings have lost a page.
    pub(super) fn report_memory_errors(&mut self) {
        for id in take_damaged_inodes().map(SegmentId) {
            tracing::error!(%id, "a memory error has damaged a segment or a base, which is no longer handed out");
            if self.bases.get_file(id).is_some() {
                self.dispatch(Event::BaseVerified { id, is_intact: false });
            }
            self.segments.list_keys(id).into_iter().for_each(|key| self.dispatch(Event::SegmentCorrupt(key)));
        }
    }

    fn begin_rewrite(&mut self, rewrite: Rewrite) -> Option<Event> {
        let get_file = |key| self.segments.get_file(key).cloned().expect("a source is open");
        let files = rewrite.sources.iter().map(|source| get_file(source.key)).collect();
        let (round, first_key, is_cancelled) =
            (rewrite.round, rewrite.first_key, Arc::new(AtomicBool::new(false)));
        let (workers, mailbox, (sender, receiver)) = (
            self.segments.encoders.select_priority(rewrite.is_background),
            self.handle.0.clone(),
            mpsc::channel(),
        );
        let cancellation = is_cancelled.clone();
        let bases = RewriteBases {
            for_reading: self.bases.list_all_mappings(),
            for_encoding: self.bases.list_mappings(&rewrite.bases),
        };
        let spawned = spawn_critical_thread("coldpool-round", move || {
            unblock_memory_errors();
            let Ok(rewrite) = receiver.recv() else { return };
            let (sources, outputs) = run_rewrite(rewrite, files, bases, &workers, is_cancelled);
            mailbox.post(move |service| {
                service.cancellations.remove(&round);
                let insert_file = |(file, key)| service.segments.insert_file(SegmentKey(key), file);
                let outputs =
                    outputs.map(|files| files.into_iter().zip(first_key.0..).map(insert_file).collect());
                service.dispatch(Event::Rewritten { round, sources, outputs });
            });
        });
        if let Err(error) = spawned {
            return Some(Event::Rewritten {
                round,
                sources: rewrite.sources,
                outputs: Err(RewriteError::Failed(error.to_string())),
            });
        }
        self.cancellations.insert(round, cancellation);
        sender.send(rewrite).expect("the thread waits for it");
        None
    }
}
