//! Tests of `coldpool run`, with a small C program and with real QEMU guests.

mod interposition;
mod kvm;
mod pool;
mod program;
mod qemu;
mod qemu_features;
mod rollout;
mod segments;
mod service_lifecycle;
mod unpooled_memory;
