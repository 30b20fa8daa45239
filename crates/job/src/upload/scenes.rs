//! Uploaded scenes: square blocks of whole tiles, each with all the pixels around it that its features reach. So a tile
//! reads one piece, in each of its many rounds.

use std::sync::Arc;

use seamline_model::{Image, InputError, Label, Pixels, Rect, Scene, Shape, TileId, Tiling};
use serde::{Deserialize, Serialize};

use super::grid::copy;
use super::{PIECES_MAX, Shelf};
use crate::Opened;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ScenesCut {
    /// The height and width of each scene.
    sizes: Vec<(u32, u32)>,
    bands: u16,
    guide_bands: u16,
    /// The height and width of a block, and how much further its piece reaches.
    block: u64,
    margin: u8,
}

impl ScenesCut {
    /// The smallest blocks that the limits allow, and their number.
    pub fn plan(scenes: &[Arc<dyn Scene>], tile: u64, margin: usize) -> Option<(ScenesCut, u32)> {
        let size = |Rect { height, width, .. }| height.try_into().ok().zip(width.try_into().ok());
        let sizes: Vec<_> = scenes.iter().map(|scene| size(scene.extent())).collect::<Option<_>>()?;
        let (bands, margin) = (scenes.first()?.bands().try_into().ok()?, margin.try_into().ok()?);
        let guide_bands = scenes[0].guide_bands().try_into().ok()?;
        let blocks = (1..=1024).map(|tiles| tile.saturating_mul(tiles)).filter(|&block| block >= 32);
        let mut cuts = blocks.map(|block| ScenesCut { sizes: sizes.clone(), bands, guide_bands, block, margin });
        cuts.find_map(|cut| cut.blocks().map(|(_, pieces)| (cut, pieces)))
    }

    pub fn bytes(&self) -> Option<u64> {
        let (scenes, _) = self.blocks()?;
        let areas =
            |(_, blocks): (u32, Tiling)| (0..blocks.tiles()).map(move |it| self.framed(blocks, TileId(it)).area());
        Some(scenes.into_iter().flat_map(areas).fold(0, usize::saturating_add).saturating_mul(self.pixel_bytes()) as u64)
    }

    /// A piece holds its features, with NaN where there is no data, and then its annotations.
    pub fn encode(&self, scenes: &[Arc<dyn Scene>], piece: u32) -> Result<Vec<u8>, InputError> {
        let (blocks, _) = self.blocks().expect("the plan is these scenes'");
        let index = blocks.partition_point(|(first, _)| *first <= piece) - 1;
        let rect = self.framed(blocks[index].1, TileId(piece - blocks[index].0));
        let (mut pixels, mut labels) = (Pixels::default(), vec![0; rect.area()]);
        scenes[index].read(rect, &mut pixels)?;
        scenes[index].annotations(rect, &mut labels)?;
        let pixels = pixels.values.chunks_exact(self.bands.into()).zip(pixels.valid);
        let values =
            pixels.flat_map(|(values, valid)| values.iter().map(move |&value| if valid { value } else { f32::NAN }));
        Ok(values.flat_map(f32::to_le_bytes).chain(labels).collect())
    }

    /// The scenes, and the size of the largest piece.
    pub fn open(&self, shelf: Shelf) -> Result<(Opened, u64), InputError> {
        let blocks =
            self.blocks().filter(|(_, pieces)| *pieces as usize == shelf.pieces() && self.bands > self.guide_bands);
        let (blocks, _) = blocks.ok_or_else(|| shelf.invalid("its description breaks the limits of a model"))?;
        let edge = blocks.iter().map(|(_, blocks)| blocks.edge()).max().unwrap_or(0) + 2 * u64::from(self.margin);
        let shared = Arc::new((self.clone(), shelf));
        let scene = |(first, blocks)| Arc::new(Uploaded { shared: shared.clone(), first, blocks }) as Arc<dyn Scene>;
        let largest = edge.saturating_mul(edge).saturating_mul(self.pixel_bytes() as u64).min(1 << 50);
        Ok((Opened::Scenes(blocks.into_iter().map(scene).collect()), largest))
    }

    /// Each scene's first piece and its blocks, and the number of all pieces, if that is not too many.
    fn blocks(&self) -> Option<(Vec<(u32, Tiling)>, u32)> {
        let (mut scenes, mut pieces) = (Vec::new(), 0u32);
        for &(height, width) in &self.sizes {
            let blocks = Tiling::new(Shape { height: height.into(), width: width.into(), labels: 2 }, self.block)?;
            scenes.push((pieces, blocks));
            pieces = pieces.checked_add(blocks.tiles()).filter(|&pieces| pieces <= PIECES_MAX)?;
        }
        Some((scenes, pieces))
    }

    fn framed(&self, blocks: Tiling, block: TileId) -> Rect {
        blocks.rect(block).grown(self.margin.into(), blocks.shape().rect())
    }

    fn pixel_bytes(&self) -> usize {
        usize::from(self.bands) * size_of::<f32>() + 1
    }
}

struct Uploaded {
    shared: Arc<(ScenesCut, Shelf)>,
    first: u32,
    blocks: Tiling,
}

impl Uploaded {
    /// Gives `take` the features and the annotations of pieces that cover a rectangle: one, if one will do.
    fn visit(&self, rect: Rect, mut take: impl FnMut(Rect, &[u8], &[u8])) -> Result<(), InputError> {
        let ((cut, shelf), covering) = (&*self.shared, || self.blocks.covering(rect));
        let only = covering().find(|&block| cut.framed(self.blocks, block).intersection(rect) == Some(rect));
        for block in covering().filter(|&block| only.is_none_or(|only| only == block)) {
            let framed = cut.framed(self.blocks, block);
            let content = shelf.block(self.first + block.0, framed.area().saturating_mul(cut.pixel_bytes()))?;
            let (features, labels) = content.split_at(content.len() - framed.area());
            take(framed, features, labels);
        }
        Ok(())
    }
}

impl Image for Uploaded {
    fn name(&self) -> &str {
        &self.shared.1.name
    }

    fn extent(&self) -> Rect {
        self.blocks.shape().rect()
    }

    fn bands(&self) -> usize {
        self.shared.0.bands.into()
    }

    fn guide_bands(&self) -> usize {
        self.shared.0.guide_bands.into()
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let bands = self.bands();
        pixels.resize(rect, bands);
        self.visit(rect, |from, values, _| {
            copy((values, from), (&mut pixels.values, rect), bands, f32::from_le_bytes)
        })?;
        for (valid, values) in pixels.valid.iter_mut().zip(pixels.values.chunks_exact(bands)) {
            *valid = values.iter().fold(true, |finite, value| finite & value.is_finite());
        }
        Ok(())
    }
}

impl Scene for Uploaded {
    fn annotations(&self, rect: Rect, into: &mut [Label]) -> Result<(), InputError> {
        self.visit(rect, |from, _, labels| copy((labels, from), (into, rect), 1, Label::from_le_bytes))
    }
}
