//! Blocks and chunks without any data. All those of one kind have the same bytes, so a process compresses only the first.

use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use seamline_model::Rect;

use super::{Content, Product};
use crate::Format;
use crate::manifest::{Recent, recent};

const KINDS_KEPT: usize = 8;

/// All that decides the bytes: the format, the content, whether codes are wide, and the number of pixels.
type Kind = (Format, Content, bool, usize);

static ENCODED: Recent<Kind, Arc<OnceLock<Bytes>>> = Mutex::new(std::collections::VecDeque::new());

/// The values of a block without data.
pub(super) fn values(content: Content, block: Rect) -> Vec<u8> {
    content.blank().repeat(block.area() * content.bands())
}

/// A block's values, unless none of its pixels has data.
pub(super) fn with_data(product: &Product, values: Option<Vec<u8>>) -> Option<Vec<u8>> {
    let blank = product.content.blank();
    let is_blank = |values: &[u8]| values.strip_prefix(&blank[..]).is_some_and(|rest| *rest == values[..rest.len()]);
    values.filter(|values| product.nodata().is_none() || !is_blank(values))
}

/// What `encode` makes of a block's values. `None` stands for those of a block without data.
pub(super) fn encoded(
    product: &Product,
    format: Format,
    (block, held): (Rect, Option<&[u8]>),
    encode: impl FnOnce(&[u8]) -> Vec<u8>,
) -> Bytes {
    if let Some(values) = held {
        return encode(values).into();
    }
    let kind = (format, product.content, product.has_wide_codes(), block.area());
    recent(&ENCODED, kind, KINDS_KEPT).get_or_init(|| encode(&values(product.content, block)).into()).clone()
}
