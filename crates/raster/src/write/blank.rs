//! Blocks and chunks without any data. All those of one kind have the same bytes, so a process compresses only the first.

use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;

use super::{Content, Product};
use crate::Format;
use crate::manifest::{Recent, recent};

const KINDS_KEPT: usize = 8;

/// All that decides the bytes: the format, the content, whether codes are wide, and the size of the values.
type Kind = (Format, Content, bool, usize);

static ENCODED: Recent<Kind, Arc<OnceLock<Bytes>>> = Mutex::new(std::collections::VecDeque::new());

/// What `encode` makes of a block's values, if none of its pixels has data.
pub(super) fn encoded(
    product: &Product,
    format: Format,
    values: &[u8],
    encode: impl FnOnce() -> Vec<u8>,
) -> Option<Bytes> {
    let blank = product.content.blank();
    let is_blank =
        product.nodata().is_some() && values.strip_prefix(&blank[..]).is_some_and(|rest| *rest == values[..rest.len()]);
    let kind = (format, product.content, product.has_wide_codes(), values.len());
    is_blank.then(|| recent(&ENCODED, kind, KINDS_KEPT).get_or_init(|| encode().into()).clone())
}
