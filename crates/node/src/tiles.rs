//! A labeling on its way to a client: tile by tile, in the solver's own compact form, and never held whole.

use bytes::{Buf, BufMut, Bytes};
use futures_util::{StreamExt, stream};
use seamline_model::{Label, Rect, TileId, Tiling};

use crate::api::Error;
use crate::service::TILES_PER_REQUEST_MAX;

/// The pixels in one request. Even labels that do not compress at all then take only so many bytes.
const BATCH_PIXELS: usize = 4 << 20;

const BATCHES_IN_FLIGHT: usize = 3;

/// Gives `sink` the labels of every tile that meets `window`, row by row. `outputs` gets those of a batch of tiles.
/// The inner error is the sink's.
pub(crate) async fn read<Outputs, E>(
    tiling: Tiling,
    window: Rect,
    outputs: impl Fn(Vec<TileId>) -> Outputs,
    mut sink: impl FnMut(Rect, &[Label]) -> Result<(), E>,
) -> Result<Result<(), E>, Error>
where
    Outputs: Future<Output = Result<Vec<Bytes>, Error>>,
{
    let batch = (BATCH_PIXELS / tiling.rect(TileId(0)).area()).clamp(1, TILES_PER_REQUEST_MAX);
    let batches = stream::iter(tiling.covering(window)).chunks(batch).map(|tiles| {
        let outputs = outputs(tiles.clone());
        async { (tiles, outputs.await) }
    });
    let mut batches = std::pin::pin!(batches.buffered(BATCHES_IN_FLIGHT));
    while let Some((tiles, outputs)) = batches.next().await {
        let mut outputs = outputs?.into_iter();
        for tile in tiles {
            let rect = tiling.rect(tile);
            let labels = outputs.next().and_then(|output| seamline_solve::decode_labels(&output, rect));
            let garbled = || {
                Error::Unavailable(format!("the labels of tile {} make no sense; is the cluster this version?", tile.0))
            };
            if let Err(error) = sink(rect, &labels.ok_or_else(garbled)?) {
                return Ok(Err(error));
            }
        }
    }
    Ok(Ok(()))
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
