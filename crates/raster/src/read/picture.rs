//! PNG and JPEG, since a guide is often a photograph. Neither can be read in part, so all of it is one block.

use std::error::Error;
use std::io::Cursor;
use std::sync::Arc;

use jpeg_decoder::PixelFormat;
use seamline_io::Element;
use seamline_model::{InputError, Rect};
use seamline_store::{Object, Place};

use super::blocks::{Chunk, Decoded, Decoder, Layout, Packed};
use super::scratch::BlockStore;
use super::sidecars::Metadata;
use super::{Source, Version, file};
use crate::read::pool::with_pool;

/// The size of the image is said within so many bytes, after any thumbnails and colour profiles.
const HEAD_BYTES: u64 = 4 << 20;

type Outcome<T> = Result<T, Box<dyn Error>>;

struct Picture {
    object: Arc<Object>,
    layout: Layout,
}

pub(super) fn is_picture(place: &Place) -> bool {
    [".png", ".jpg", ".jpeg"].iter().any(|ending| place.file_name().to_ascii_lowercase().ends_with(ending))
}

pub(super) fn open(place: &Place, known: Option<&Version>, block_store: BlockStore) -> Result<Source, InputError> {
    let object = Arc::new(place.open()?.ok_or_else(|| Version::missing(place, known))?);
    let _reservation = seamline_io::memory::reserve(2 * object.size().min(HEAD_BYTES), place)?;
    let head = object.read(0..object.size().min(HEAD_BYTES))?;
    let layout = layout(&head).map_err(|why| damaged(place, &*why))?.check(place)?;
    let nodata = transparent(&head).transpose().map_err(|why| damaged(place, &*why))?;
    if png(&head).is_none() && has_a_mask_appended(&object)? {
        return Err(place.invalid(format!("GDAL has appended a mask to it; {}", place.how_to_convert())));
    }
    // An RGBA picture of 16 bits keeps its four bands, since weights may have been learned with them.
    let has_alpha = layout.bands == 2 || (layout.bands == 4 && layout.element == Element::U8 && png(&head).is_some());
    let palette = palette(&head);
    let has_unordered_palette = super::doubts::is_unordered(&palette);
    let metadata = Metadata { nodata, has_alpha, has_unordered_palette, palette, ..Metadata::new(layout.bands) }
        .with_sidecars(place)?;
    file::open(&object, Picture { object: object.clone(), layout }, metadata, None, known, block_store)
}

fn palette(head: &[u8]) -> Vec<[u8; 3]> {
    let Some(Ok(png)) = png(head) else { return Vec::new() };
    let palette = png.info().palette.as_deref().filter(|_| png.info().color_type == png::ColorType::Indexed);
    palette.unwrap_or_default().as_chunks().0.to_vec()
}

/// GDAL puts a JPEG's mask after the end of the image, and then the length of the image.
fn has_a_mask_appended(jpeg: &Object) -> Result<bool, InputError> {
    const END_OF_IMAGE_AND_ZLIB: [u8; 3] = [0xff, 0xd9, 0x78];
    let Some(last) = jpeg.size().checked_sub(4) else { return Ok(false) };
    let length = jpeg.read(last..last + 4)?.iter().rfold(0, |length, &byte| 256 * length + u64::from(byte));
    Ok((2..last).contains(&length) && *jpeg.read(length - 2..length + 1)? == END_OF_IMAGE_AND_ZLIB)
}

/// What GDAL takes for the nodata value of a PNG: its only transparent grey, or entry of its palette.
fn transparent(head: &[u8]) -> Option<Outcome<f64>> {
    let png = png(head)?.ok()?;
    let marks = png.info().trns.as_deref()?;
    let number = |bytes: &[u8]| bytes.iter().fold(0.0, |value, &byte| 256.0 * value + f64::from(byte));
    let red = &marks[..marks.len() / 3];
    match png.info().color_type {
        png::ColorType::Grayscale => Some(Ok(number(marks))),
        png::ColorType::Rgb if marks == red.repeat(3) => Some(Ok(number(red))),
        png::ColorType::Rgb => Some(Err("its transparent colour is no grey".into())),
        png::ColorType::Indexed => {
            let mut clear = (0..marks.len()).filter(|&entry| marks[entry] == 0);
            clear.next().filter(|_| clear.next().is_none()).map(|entry| Ok(entry as f64))
        }
        _ => None,
    }
}

fn damaged(place: &Place, why: &dyn Error) -> InputError {
    place.invalid(format!("{why}; {}", place.how_to_convert()))
}

/// A palette's indices are left as they are, as GDAL leaves them: in a picture of pins they are the classes.
fn png(file: &[u8]) -> Option<Outcome<png::Reader<Cursor<&[u8]>>>> {
    let mut decoder = png::Decoder::new_with_limits(Cursor::new(file), png::Limits { bytes: HEAD_BYTES as usize });
    decoder.set_ignore_text_chunk(true);
    decoder.set_ignore_iccp_chunk(true);
    file.starts_with(b"\x89PNG").then(|| Ok(decoder.read_info()?))
}

fn layout(head: &[u8]) -> Outcome<Layout> {
    let (height, width, bands, bits) = match png(head).transpose()? {
        Some(png) => {
            let info = png.info();
            (info.height as usize, info.width as usize, info.color_type.samples(), info.bit_depth as u8)
        }
        None => {
            let mut jpeg = jpeg_decoder::Decoder::new(head);
            jpeg.read_info()?;
            let info = jpeg.info().filter(|info| info.pixel_format != PixelFormat::L16).ok_or("it is not of bytes")?;
            if info.pixel_format == PixelFormat::CMYK32 {
                return Err("its colours are CMYK".into());
            }
            (info.height.into(), info.width.into(), info.pixel_format.pixel_bytes(), 8)
        }
    };
    let element = if bits > 8 { Element::U16 } else { Element::U8 };
    Ok(Layout { extent: Rect { top: 0, left: 0, height, width }, bands, element, block: (height, width) })
}

impl Picture {
    fn values(&self, file: &[u8]) -> Outcome<Vec<u8>> {
        let mut values = vec![0; self.layout.extent.area() * self.layout.pixel_bytes()];
        let Some(mut png) = png(file).transpose()? else {
            let decoded = with_pool(|| jpeg_decoder::Decoder::new(file).decode())?;
            return Ok(Some(decoded).filter(|decoded| decoded.len() == values.len()).ok_or("it is damaged")?);
        };
        let frame = png.next_frame(&mut values)?;
        let bits = frame.bit_depth as usize;
        if bits < 8 {
            let rows = values.chunks_exact(frame.line_size).take(frame.height as usize);
            let value = |row: &[u8], x: usize| row[x * bits / 8] << (x * bits % 8) >> (8 - bits);
            return Ok(rows.flat_map(|row| (0..frame.width as usize).map(move |x| value(row, x))).collect());
        }
        if self.layout.element.size() == 2 {
            values.as_chunks_mut().0.iter_mut().for_each(|value| *value = u16::from_be_bytes(*value).to_ne_bytes());
        }
        Ok(values)
    }
}

impl Decoder for Picture {
    fn layout(&self) -> Layout {
        self.layout
    }

    fn reading_bytes(&self) -> u64 {
        self.object.size() + 4 * self.layout.block_bytes()
    }

    fn packed_bytes_max(&self) -> u64 {
        self.object.size()
    }

    fn locate(&self, _: Rect) -> Result<Vec<Chunk>, InputError> {
        Ok(vec![Chunk::Part(self.object.clone(), 0..self.object.size())])
    }

    fn decode(&self, rect: Rect, mut packed: Packed) -> Result<Decoded, InputError> {
        let file = packed.pop().flatten().expect("it was fetched");
        let values = self.values(&file).map_err(|why| damaged(&self.object.place, &*why))?;
        Ok(Decoded { values, steps: [rect.width * self.layout.bands, self.layout.bands, 1] })
    }
}
