//! A result on its way to a client: tile by tile, in the solver's own compact form, and never held whole.

use bytes::{Buf, BufMut, Bytes};
use futures_util::{Stream, StreamExt, stream};
use seamline_model::TileId;

use crate::api::Error;

/// The most bytes that one request may bring, unless a single tile has more.
const BATCH_BYTES: u64 = 4 << 20;
const BATCH_TILES_MAX: u64 = 1024;

const BATCHES_IN_FLIGHT: usize = 3;

/// The most tiles that one request may ask for, if an output has up to so many bytes.
pub(crate) fn batch(output_bytes: u64) -> usize {
    (BATCH_BYTES / output_bytes.max(1)).clamp(1, BATCH_TILES_MAX) as usize
}

/// Each tile with its output, in order and a batch at a time. `outputs` gets those of a batch, each of `output_bytes` at
/// most.
pub(crate) fn batches<Outputs>(
    tiles: &[TileId],
    output_bytes: u64,
    outputs: impl Fn(Vec<TileId>) -> Outputs,
) -> impl Stream<Item = Result<Vec<(TileId, Bytes)>, Error>>
where
    Outputs: Future<Output = Result<Vec<Bytes>, Error>>,
{
    let batches = stream::iter(tiles.iter().copied()).chunks(batch(output_bytes)).map(move |tiles| {
        let outputs = outputs(tiles.clone());
        async {
            let outputs = outputs.await?;
            if outputs.len() == tiles.len() { Ok(tiles.into_iter().zip(outputs).collect()) } else { Err(left_out()) }
        }
    });
    batches.buffered(BATCHES_IN_FLIGHT)
}

/// Gives `sink` all the [`batches`], tile by tile. The inner error is the sink's.
pub(crate) async fn read<Outputs, E>(
    tiles: &[TileId],
    output_bytes: u64,
    outputs: impl Fn(Vec<TileId>) -> Outputs,
    mut sink: impl FnMut(TileId, &[u8]) -> Result<(), E>,
) -> Result<Result<(), E>, Error>
where
    Outputs: Future<Output = Result<Vec<Bytes>, Error>>,
{
    let mut batches = std::pin::pin!(batches(tiles, output_bytes, outputs));
    while let Some(batch) = batches.next().await {
        if let Err(error) = batch?.into_iter().try_for_each(|(tile, output)| sink(tile, &output)) {
            return Ok(Err(error));
        }
    }
    Ok(Ok(()))
}

pub(crate) fn left_out() -> Error {
    Error::Unavailable("a node left out some tiles; is the cluster this version?".into())
}

/// Each output after its length in four bytes, and then a checksum of it all: TCP's is too short for gigabytes.
pub(crate) fn pack(outputs: &[Bytes]) -> Vec<u8> {
    let mut packed = Vec::new();
    for output in outputs {
        packed.put_u32_le(output.len() as u32);
        packed.put_slice(output);
    }
    packed.put_slice(blake3::hash(&packed).as_bytes());
    packed
}

pub(crate) fn unpack(mut packed: Bytes) -> Option<Vec<Bytes>> {
    let checksum = packed.split_off(packed.len().checked_sub(blake3::OUT_LEN)?);
    if blake3::hash(&packed) != checksum[..] {
        return None;
    }
    let mut outputs = Vec::new();
    while !packed.is_empty() {
        let length =
            packed.try_get_u32_le().ok().map(|length| length as usize).filter(|&length| length <= packed.len())?;
        outputs.push(packed.split_to(length));
    }
    Some(outputs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unharmed_outputs_unpack() {
        let outputs = [Bytes::from("first"), Bytes::new(), Bytes::from("third")];
        let packed = pack(&outputs);
        assert_eq!(unpack(packed.clone().into()).unwrap(), outputs);
        for i in 0..packed.len() {
            let mut flipped = packed.clone();
            flipped[i] ^= 1;
            assert!(unpack(flipped.into()).is_none() && unpack(Bytes::copy_from_slice(&packed[..i])).is_none());
        }
    }
}
