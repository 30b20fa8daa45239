//! The index of a result in COG pieces. Each attempt has a folder of its own under `OUT.pieces`, so the result that is
//! there stays whole until the index is replaced.

use std::io;

use seamline_model::Rect;

use super::xml::{self, escape};
use super::{Content, Output, Provenance};
use crate::place::Place;

/// As seen from the index.
pub(super) fn folder(index: &Place, attempt: u32) -> String {
    format!("{}.pieces/{attempt:08x}", index.file_name())
}

pub(super) fn piece_name(piece: Rect) -> String {
    format!("{}-{}.tif", piece.top, piece.left)
}

pub(super) fn publish(output: &Output, provenance: &Provenance) -> io::Result<()> {
    output.place.put(&mut index(output, provenance).as_bytes())?;
    // The result is in place, and what is left of others costs only room.
    let _ = output.marker().remove();
    let (own, all) = (output.folder(), output.folder().parent());
    let is_attempt = |name: &&String| name.len() == 8 && u32::from_str_radix(name, 16).is_ok();
    for other in all.folders().unwrap_or_default().iter().filter(is_attempt).map(|name| all.join(name)) {
        if other != own {
            let _ = other.remove_all();
        }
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
        let colours = (0..=255).take(classes).map(|class| product.legend.colour(class));
        text += "<ColorInterp>Palette</ColorInterp>\n<ColorTable>\n";
        text.extend(
            colours
                .map(|[red, green, blue]| format!("<Entry c1=\"{red}\" c2=\"{green}\" c3=\"{blue}\" c4=\"255\"/>\n")),
        );
        text += "</ColorTable>\n";
    }
    let folder = escape(&folder(&output.place, output.attempt));
    for piece @ Rect { top, left, height, width } in output.pieces() {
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
