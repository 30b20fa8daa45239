//! The parts of a scene: images in `.npy` files, an image with its guide or its annotations, and the built-in scenes.
//!
//! As with a [`Folder`](crate::Folder), the costly checks run once, when a file is described.

mod annotated;
mod arrays;
mod guided;
mod parcels;

pub use annotated::{Codes, annotated};
pub use arrays::{ArrayFile, ArrayImage};
pub use guided::guided;
pub use parcels::Parcels;
