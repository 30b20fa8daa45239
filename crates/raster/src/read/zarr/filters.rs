//! The lossy filters of numcodecs. `zarrs` knows some of them, but only in one version of Zarr or for some types.

use std::any::Any;
use std::borrow::Cow;
use std::num::NonZeroU64;
use std::sync::{Arc, Once};

use seamline_io::Element;
use serde_json::Value;
use zarrs::array::codec::api::{
    CodecRuntimePluginV2, CodecRuntimePluginV3, PartialDecoderCapability, PartialEncoderCapability, register_codec_v2,
    register_codec_v3,
};
use zarrs::array::{
    ArrayBytes, ArrayCodecTraits, ArrayToArrayCodecTraits, Codec, CodecError, CodecMetadataOptions, CodecOptions,
    CodecTraits, DataType, FillValue, RecommendedConcurrency,
};
use zarrs::metadata::Configuration;
use zarrs::metadata::v3::MetadataV3;
use zarrs::plugin::{ExtensionName, PluginCreateError, ZarrVersion};

/// A filter that stores `(value - offset) * scale` in another type. One that only rounds leaves nothing to undo.
#[derive(Debug)]
struct Lossy {
    /// By NumPy's name for it.
    stored: Option<String>,
    scale: f64,
    offset: f64,
}

/// Makes `zarrs` use ours from now on.
pub(super) fn register() {
    static ONCE: Once = Once::new();
    let is_lossy = |name: &str| {
        ["astype", "bitround", "fixedscaleoffset", "quantize"].contains(&name.trim_start_matches("numcodecs."))
    };
    ONCE.call_once(|| {
        register_codec_v2(CodecRuntimePluginV2::new(is_lossy, |metadata| Lossy::codec(metadata.configuration())));
        register_codec_v3(CodecRuntimePluginV3::new(is_lossy, |metadata| {
            Lossy::codec(&metadata.configuration().cloned().unwrap_or_default())
        }));
    });
}

/// The bits after the point that a filter in this metadata has rounded floats to.
pub(super) fn fraction_bits(metadata: &Value) -> Option<u32> {
    match metadata {
        Value::Object(parts) if parts.contains_key("keepbits") => parts["keepbits"].as_u64()?.try_into().ok(),
        Value::Object(parts) => parts.values().find_map(fraction_bits),
        Value::Array(parts) => parts.iter().find_map(fraction_bits),
        _ => None,
    }
}

/// `int16` for `<i2`. Any other name stays.
fn long_name(name: &str) -> String {
    let long = || {
        let (kind, bytes) = name.trim_start_matches(['<', '|']).split_at_checked(1)?;
        let kind = ["int", "uint", "float"].into_iter().find(|it| it.starts_with(kind))?;
        Some(format!("{kind}{}", 8 * u32::from(bytes.parse::<u8>().ok()?)))
    };
    long().unwrap_or_else(|| name.to_owned())
}

fn element(data_type: &DataType) -> Result<Element, CodecError> {
    data_type.name_v3().and_then(|name| Element::named(&name)).ok_or_else(|| "a filter is not one of numbers".into())
}

impl Lossy {
    fn codec(settings: &Configuration) -> Result<Codec, PluginCreateError> {
        let (text, number) = (|key| settings.get(key)?.as_str(), |key| settings.get(key)?.as_f64());
        if text("dtype").or(text("decode_dtype")).is_some_and(|name| name.starts_with('>')) {
            return Err("a filter of big-endian values is not supported".into());
        }
        let stored = text("astype").or(text("encode_dtype")).map(long_name);
        let (scale, offset) = (number("scale").unwrap_or(1.0), number("offset").unwrap_or(0.0));
        Ok(Codec::ArrayToArray(Arc::new(Lossy { stored, scale, offset })))
    }
}

impl ArrayToArrayCodecTraits for Lossy {
    fn decode<'a>(
        &self,
        bytes: ArrayBytes<'a>,
        _: &[NonZeroU64],
        data_type: &DataType,
        _: &FillValue,
        _: &CodecOptions,
    ) -> Result<ArrayBytes<'a>, CodecError> {
        let (stored, meant) = (element(&self.encoded_data_type(data_type)?)?, element(data_type)?);
        if (stored, self.scale, self.offset) == (meant, 1.0, 0.0) {
            return Ok(bytes);
        }
        let bytes = bytes.into_fixed()?;
        let mut values = Vec::with_capacity(bytes.len() / stored.size() * meant.size());
        for value in bytes.chunks_exact(stored.size()).map(|it| stored.value_of(it) / self.scale + self.offset) {
            match meant {
                Element::F32 => values.extend((value as f32).to_ne_bytes()),
                _ => values.extend(meant.bytes_of(value)),
            }
        }
        Ok(values.into())
    }

    fn encode<'a>(
        &self,
        _: ArrayBytes<'a>,
        _: &[NonZeroU64],
        _: &DataType,
        _: &FillValue,
        _: &CodecOptions,
    ) -> Result<ArrayBytes<'a>, CodecError> {
        Err("we write no filters".into())
    }

    fn encoded_data_type(&self, meant: &DataType) -> Result<DataType, CodecError> {
        let Some(name) = &self.stored else { return Ok(meant.clone()) };
        let known = Element::named(name).and_then(|_| DataType::from_metadata(&MetadataV3::new(name)).ok());
        known.ok_or_else(|| format!("a filter stores {name}, which is not supported").into())
    }

    /// What a shard leaves out passes through the filter, so it must come back as the fill value.
    fn encoded_fill_value(&self, data_type: &DataType, fill_value: &FillValue) -> Result<FillValue, CodecError> {
        let stored = element(&self.encoded_data_type(data_type)?)?;
        let value = (element(data_type)?.value_of(fill_value.as_ne_bytes()) - self.offset) * self.scale;
        Ok(stored.bytes_of(if stored.is_float() { value } else { value.round() }).into())
    }

    fn into_dyn(self: Arc<Self>) -> Arc<dyn ArrayToArrayCodecTraits> {
        self
    }
}

impl ArrayCodecTraits for Lossy {
    fn recommended_concurrency(&self, _: &[NonZeroU64], _: &DataType) -> Result<RecommendedConcurrency, CodecError> {
        Ok(RecommendedConcurrency::new_maximum(1))
    }
}

impl CodecTraits for Lossy {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn configuration(&self, _: ZarrVersion, _: &CodecMetadataOptions) -> Option<Configuration> {
        None
    }

    fn partial_decoder_capability(&self) -> PartialDecoderCapability {
        PartialDecoderCapability { partial_read: true, partial_decode: true }
    }

    fn partial_encoder_capability(&self) -> PartialEncoderCapability {
        PartialEncoderCapability { partial_encode: false }
    }
}

impl ExtensionName for Lossy {
    fn name(&self, _: ZarrVersion) -> Option<Cow<'static, str>> {
        None
    }
}
