//! A node whose memory for opening files is taken. That is a state of the whole process, so this test has its own.

use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_io::pulse::{self, Pulse};
use seamline_io::{OutputError, access, memory};
use seamline_raster::Inputs;

/// K47.
#[test]
fn a_node_that_is_busy_refuses_no_output_for_good() {
    const MEMORY_BYTES: u64 = 1 << 20;
    access::confine(access::Fence { memory_bytes: MEMORY_BYTES, ..Default::default() });
    let _limit = memory::Limit::new(MEMORY_BYTES);
    let packed = BASE64_STANDARD.encode(zstd::bulk::compress(b"s3://bucket/a.tif\0", 3).unwrap());
    let inputs: Inputs = serde_json::from_value(serde_json::json!({"packed": [packed]})).unwrap();
    let check = || inputs.check_apart([Path::new("s3://bucket/map.tif")].into_iter());

    let taken = memory::reserve(memory::allowance(), "another user's file").unwrap();
    assert!(matches!(check(), Err(OutputError::MayBeInput(_))));
    drop(taken);
    check().unwrap();

    work_that_was_kept_out_is_to_be_repeated_and_work_that_fills_the_memory_is_not();
}

/// F80. The others release their memory just after the work has given up.
fn work_that_was_kept_out_is_to_be_repeated_and_work_that_fills_the_memory_is_not() {
    let fails_beside = |held: memory::Reservation| {
        memory::reserve(memory::allowance() / 2, "a file").unwrap_err();
        drop(held);
        memory::is_taken_by_others()
    };
    let most = || memory::reserve(memory::allowance() * 3 / 4, "another file").unwrap();
    let of_others = most();
    assert!(Pulse::default().during(|| fails_beside(of_others)));
    assert!(!Pulse::default().during(|| fails_beside(most())));
    assert!(!Pulse::default().during(|| fails_beside(pulse::unless_it_hangs(most, |_| true).unwrap())));
}
