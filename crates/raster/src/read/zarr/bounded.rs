//! Decompressors that stop at the size which the array's metadata gives a chunk.
//!
//! Those of `zarrs` believe the compressed bytes, and so make a gigabyte of a few kilobytes before anything is compared.
//! Ours are registered in their place, so they serve wherever a chain of codecs names one, inside shards too.

use std::any::Any;
use std::borrow::Cow;
use std::sync::{Arc, Once};

use libdeflater::Decompressor;
use zarrs::array::codec::api::{
    CodecRuntimePluginV2, CodecRuntimePluginV3, PartialDecoderCapability, PartialEncoderCapability, register_codec_v2,
    register_codec_v3,
};
use zarrs::array::codec::bytes_to_bytes::blosc::{blosc_decompress_bytes, blosc_validate};
use zarrs::array::codec::{BloscCodec, GzipCodec, ZlibCodec, ZstdCodec};
use zarrs::array::{
    ArrayBytesRaw, BytesRepresentation, BytesToBytesCodecTraits, Codec, CodecError, CodecMetadataOptions, CodecOptions,
    CodecTraits, CodecTraitsV2, CodecTraitsV3, RecommendedConcurrency,
};
use zarrs::metadata::Configuration;
use zarrs::plugin::{ExtensionAliasesV2, ExtensionAliasesV3, ExtensionName, ZarrVersion};

/// A chunk of strings declares no size. The only ones that we read are the names of classes.
const TEXT_CHUNK_BYTES_MAX: u64 = 1 << 20;

pub(super) const DAMAGED: &str = "a chunk is damaged, or holds more than the array's metadata says";

/// From compressed bytes to at most so many, or `None`.
type Decompress = fn(&[u8], usize) -> Option<Vec<u8>>;

#[derive(Debug)]
struct Bounded {
    original: Arc<dyn BytesToBytesCodecTraits>,
    decompress: Decompress,
}

/// Makes `zarrs` use them from now on.
pub(super) fn register() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        replace::<ZlibCodec>(|packed, bytes_max| inflate(bytes_max, |it, into| it.zlib_decompress(packed, into).ok()));
        replace::<GzipCodec>(|packed, bytes_max| inflate(bytes_max, |it, into| it.gzip_decompress(packed, into).ok()));
        replace::<ZstdCodec>(|packed, bytes_max| zstd::bulk::decompress(packed, bytes_max).ok());
        replace::<BloscCodec>(|packed, bytes_max| {
            let bytes = blosc_validate(packed).filter(|&bytes| bytes <= bytes_max)?;
            blosc_decompress_bytes(packed, bytes, 1).ok()
        });
    });
}

fn inflate(bytes_max: usize, into: impl FnOnce(&mut Decompressor, &mut [u8]) -> Option<usize>) -> Option<Vec<u8>> {
    let mut values = vec![0; bytes_max];
    let bytes = into(&mut Decompressor::new(), &mut values)?;
    values.truncate(bytes);
    Some(values)
}

fn replace<C>(decompress: Decompress)
where
    C: CodecTraitsV2 + CodecTraitsV3 + ExtensionAliasesV2 + ExtensionAliasesV3 + 'static,
{
    let bound = move |codec| match codec {
        Codec::BytesToBytes(original) => Codec::BytesToBytes(Arc::new(Bounded { original, decompress })),
        other => other,
    };
    register_codec_v2(CodecRuntimePluginV2::new(C::matches_name_v2, move |metadata| {
        <C as CodecTraitsV2>::create(metadata).map(bound)
    }));
    register_codec_v3(CodecRuntimePluginV3::new(C::matches_name_v3, move |metadata| {
        <C as CodecTraitsV3>::create(metadata).map(bound)
    }));
}

impl BytesToBytesCodecTraits for Bounded {
    fn decode<'a>(
        &self,
        packed: ArrayBytesRaw<'a>,
        declared: &BytesRepresentation,
        _: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        let values = (self.decompress)(&packed, declared.size().unwrap_or(TEXT_CHUNK_BYTES_MAX) as usize);
        values.map(Cow::Owned).ok_or_else(|| DAMAGED.into())
    }

    fn encode<'a>(&self, values: ArrayBytesRaw<'a>, options: &CodecOptions) -> Result<ArrayBytesRaw<'a>, CodecError> {
        self.original.encode(values, options)
    }

    fn encoded_representation(&self, declared: &BytesRepresentation) -> BytesRepresentation {
        self.original.encoded_representation(declared)
    }

    fn recommended_concurrency(&self, declared: &BytesRepresentation) -> Result<RecommendedConcurrency, CodecError> {
        self.original.recommended_concurrency(declared)
    }

    fn into_dyn(self: Arc<Self>) -> Arc<dyn BytesToBytesCodecTraits> {
        self
    }
}

impl CodecTraits for Bounded {
    fn as_any(&self) -> &dyn Any {
        self.original.as_any()
    }

    fn configuration(&self, version: ZarrVersion, options: &CodecMetadataOptions) -> Option<Configuration> {
        self.original.configuration(version, options)
    }

    fn partial_decoder_capability(&self) -> PartialDecoderCapability {
        PartialDecoderCapability { partial_read: false, partial_decode: false }
    }

    fn partial_encoder_capability(&self) -> PartialEncoderCapability {
        self.original.partial_encoder_capability()
    }
}

impl ExtensionName for Bounded {
    fn name(&self, version: ZarrVersion) -> Option<Cow<'static, str>> {
        self.original.name(version)
    }
}
