//! The reference workload: an endless synthetic aerial mosaic with 180 classes. `tools/mosaic.py` defines it.

mod kernel;
mod plain;
mod rows;
mod spec;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::Arc;

use seamline_model::{Grid, InputError, Patch, Rect, Shape};

use plain::{LABELS, STRENGTHS, Scene};
use rows::Kernel;
pub use spec::Mosaic;

impl Mosaic {
    /// The model's size.
    pub fn shape(&self) -> Shape {
        Shape { height: self.height, width: self.width, labels: LABELS }
    }

    /// The mosaic as a grid.
    pub fn open(&self) -> Result<Arc<dyn Grid>, InputError> {
        self.check()?;
        let scene = Scene::new(self.seed, self.noise);
        Ok(Arc::new(MosaicGrid {
            name: self.to_string(),
            mosaic: *self,
            kernel: kernel::new(&scene, crate::chosen_isa()?),
            scene,
        }))
    }
}

struct MosaicGrid {
    name: String,
    mosaic: Mosaic,
    scene: Scene,
    kernel: Kernel,
}

impl Grid for MosaicGrid {
    fn name(&self) -> &str {
        &self.name
    }

    fn shape(&self) -> Shape {
        self.mosaic.shape()
    }

    fn penalty(&self) -> Option<&[u32]> {
        None
    }

    fn strength_max(&self) -> u32 {
        STRENGTHS[0]
    }

    fn can_change(&self) -> bool {
        false
    }

    fn planes(&self, rect: Rect, planes: &mut seamline_model::Planes) -> Result<(), InputError> {
        planes.read_from(self, rect)
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        patch.resize(rect, LABELS);
        let (top, left) = self.mosaic.origin;
        (self.kernel)(&self.scene, Rect { top: top + rect.top, left: left + rect.left, ..rect }, patch);
        cut_outer_edges(self.shape(), rect, patch);
        Ok(())
    }
}

/// The scene is endless and the grid is not.
fn cut_outer_edges(shape: Shape, rect: Rect, patch: &mut Patch) {
    for row in patch.across.chunks_exact_mut(rect.width + 1) {
        if rect.left == 0 {
            row[0] = 0;
        }
        if rect.right() == shape.width {
            row[rect.width] = 0;
        }
    }
    if rect.top == 0 {
        patch.along[..rect.width].fill(0);
    }
    if rect.bottom() == shape.height {
        patch.along[rect.area()..].fill(0);
    }
}
