//! A node whose memory for opening files is taken. That is a state of the whole process, so this test has its own.

use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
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
}
