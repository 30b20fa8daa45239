//! The index of a result in COG pieces. Each writer has a folder of its own under `OUT.pieces`, so the result that is
//! there stays whole until the index is replaced.

use std::io;

use seamline_io::{access, leftovers};
use seamline_model::Rect;

use super::cog::Cog;
use super::xml::{self, escape};
use super::{Attempt, Commit, Content, Output, Provenance};
use crate::place::Place;

/// As seen from the index.
pub(super) fn folder(index: &Place, attempt: Attempt) -> String {
    format!("{}.pieces/{:08x}", index.file_name(), attempt.writer)
}

fn piece_name(piece: Rect) -> String {
    format!("{}-{}.tif", piece.top, piece.left)
}

/// Where the blocks of a piece wait for each other.
pub(super) fn spool(output: &Output, piece: Rect) -> io::Result<Cog> {
    Cog::new(&output.product.window(piece), &output.place)
}

pub(super) fn put_piece(output: &Output, piece: Rect, cog: &Cog) -> io::Result<()> {
    output.check_marker()?;
    output.folder().join(&piece_name(piece)).put(&mut cog.assemble(&Provenance::new())?)
}

pub(super) fn prepare(output: &Output, provenance: &Provenance) -> io::Result<Commit> {
    let index = output.place.stage(&mut index(output, provenance).as_bytes())?;
    let output = output.clone();
    Ok(Box::new(move || {
        output.check_marker()?;
        index.commit()?;
        // The result is in place, and what is left of others costs only room.
        let _ = remove_other_writers(&output);
        if let Place::Path(own) = output.folder() {
            let _ = leftovers::clear_folder(&own);
        }
        let _ = output.marker().remove();
        Ok(())
    }))
}

fn remove_other_writers(output: &Output) -> io::Result<()> {
    for name in output.folder().parent().folders()? {
        let writer = u32::from_str_radix(&name, 16).ok().filter(|_| name.len() == 8);
        if writer.is_some_and(|writer| writer != output.attempt.writer) {
            let other = Output { attempt: Attempt::new(writer), ..output.clone() };
            other.marker().remove()?;
            remove_unless_published(&other)?;
        }
    }
    Ok(())
}

fn remove_unless_published(output: &Output) -> io::Result<()> {
    let index = output.place.text().map_err(io::Error::other)?;
    let own = escape(&folder(&output.place, output.attempt));
    let is_published = index.is_some_and(|index| String::from_utf8_lossy(&index.bytes).contains(&own));
    if is_published { Ok(()) } else { output.folder().remove_all() }
}

pub(super) fn abandon(output: &Output) -> io::Result<()> {
    output.marker().remove()?;
    output.await_late_writes();
    remove_unless_published(output)?;
    if let Place::Path(all) = output.folder().parent() {
        // This fails unless it is empty.
        let _ = access::to_write(all).and_then(|all| std::fs::remove_dir(&*all));
    }
    Ok(())
}

fn index(output: &Output, provenance: &Provenance) -> String {
    let product = &output.product;
    let mut text = format!("<VRTDataset rasterXSize=\"{}\" rasterYSize=\"{}\">\n", product.width, product.height);
    text.extend(product.georef.to_text().map(|crs| format!("<SRS>{}</SRS>\n", escape(&crs))));
    let numbers = product.georef.transform.map(|transform| transform.map(|it| format!("{it:?}")).join(", "));
    text.extend(numbers.map(|numbers| format!("<GeoTransform>{numbers}</GeoTransform>\n")));
    text += "<Metadata>\n";
    text.extend(
        xml::items(product, provenance)
            .iter()
            .map(|(key, value)| format!("<MDI key=\"{key}\">{}</MDI>\n", escape(value))),
    );
    text += "</Metadata>\n";
    text.extend((1..=product.content.bands()).map(|number| band(output, number)));
    text + "</VRTDataset>\n"
}

fn band(output: &Output, number: usize) -> String {
    let (product, side) = (&output.product, output.product.content.block());
    let kind = if let Content::Labels(_) = product.content { "Byte" } else { "Float32" };
    let mut text = format!("<VRTRasterBand dataType=\"{kind}\" band=\"{number}\">\n{}", xml::categories(product));
    text.extend(
        xml::band_names(product).get(number - 1).map(|name| format!("<Description>{}</Description>\n", escape(name))),
    );
    text.extend(product.nodata().map(|nodata| format!("<NoDataValue>{nodata}</NoDataValue>\n")));
    if let Content::Labels(classes) = product.content {
        let colours = product.legend.palette(classes).into_iter().map(|(_, colour)| colour);
        text += "<ColorInterp>Palette</ColorInterp>\n<ColorTable>\n";
        text.extend(
            colours
                .map(|[red, green, blue]| format!("<Entry c1=\"{red}\" c2=\"{green}\" c3=\"{blue}\" c4=\"255\"/>\n")),
        );
        text += "</ColorTable>\n";
    }
    let folder = escape(&folder(&output.place, output.attempt));
    for piece @ Rect { top, left, height, width } in product.pieces() {
        let name = piece_name(piece);
        text += &format!(
            "<SimpleSource><SourceFilename relativeToVRT=\"1\">{folder}/{name}</SourceFilename>\
             <SourceBand>{number}</SourceBand>\
             <SourceProperties RasterXSize=\"{width}\" RasterYSize=\"{height}\" DataType=\"{kind}\" \
             BlockXSize=\"{side}\" BlockYSize=\"{side}\"/>\
             <SrcRect xOff=\"0\" yOff=\"0\" xSize=\"{width}\" ySize=\"{height}\"/>\
             <DstRect xOff=\"{left}\" yOff=\"{top}\" xSize=\"{width}\" ySize=\"{height}\"/></SimpleSource>\n"
        );
    }
    text + "</VRTRasterBand>\n"
}
