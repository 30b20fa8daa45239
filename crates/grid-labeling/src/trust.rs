//! How far a tile's labels follow its neighbours'.

/// What steers a labeling at a seam: this part of it is what the edges charge against the neighbour's labels, and the
/// rest is the neighbour's message.
///
/// Under full trust no move can raise the energy, but no area that spans a seam can change either, since each tile
/// alone would pay for the whole boundary. Messages tell what the neighbour could do in return, but leave ties open.
#[derive(Clone, Copy, Debug)]
pub struct Trust(pub u32);

impl Trust {
    pub const BITS: u32 = 3;
    pub const NONE: Trust = Trust(0);
    /// Close to where the labels of cells change, they count for nothing, and the message loses only this much.
    pub const BLURRED: Trust = Trust(2);
    pub const FULL: Trust = Trust(1 << Self::BITS);

    pub fn eighths(eighths: u32) -> Trust {
        Trust(eighths)
    }
}
