//! Tests of the client and the service on the running kernel. They need root.

#![allow(unsafe_code)]

mod admission;
mod admission_limits;
mod bad_messages;
mod balloon;
mod clean_pages;
mod compaction_requests;
mod compatibility;
mod concurrent_faults;
mod corruption;
mod domains;
mod explicit_restores;
mod faulty_clients;
mod faulty_domains;
mod full_host;
mod handler_failure;
mod huge_pages;
mod incompressible_pages;
mod invalid_deliveries;
mod kernel_bugs;
mod memory_placement;
mod memory_pressure;
mod observe_mode;
mod overlapping_batches;
mod owned_segments;
mod parallel_faults;
mod pinned_pages;
mod plain_references;
mod prefetching;
mod privileges;
mod region_splits;
mod regions;
mod registration_failures;
mod restart_with_failed_disk;
mod restored_vms;
mod rewritten_discards;
mod secrets;
mod segment_reservations;
mod spill_failures;
mod spill_reservations;
mod spill_settings;
mod spilling;
mod support;
mod unpooled_memory;
mod zero_pages;
