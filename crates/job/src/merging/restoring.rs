//! Before the passes of an update, if the legend keeps classes apart.
//!
//! The solver has kept a woken tile's labels apart from those that were *proved* beyond its seams. But a dormant tile
//! begins with the parent's map, in which some of those have been merged away. So a merged pixel that now touches a
//! forbidden class is *restored* to its proved label, and so on from there. That ends, at the latest with all the proved
//! labels, and its result does not depend on the order.

use seamline_model::{InputError, Label, Planes, Rect, Side};

use super::fragments::{along, edge_costs, pixel_cost, strength_towards};
use super::parent::Inherited;
use super::tile::{INSIDE, Tile};

/// What lies on one side of a pixel: another of the tile, or the one at this place along a seam.
enum Neighbour {
    Inside(usize),
    Beyond(usize),
}

fn neighbour(Rect { height, width, .. }: Rect, pixel: usize, side: Side) -> Neighbour {
    let (y, x) = (pixel / width, pixel % width);
    match side {
        Side::Left if x > 0 => Neighbour::Inside(pixel - 1),
        Side::Top if y > 0 => Neighbour::Inside(pixel - width),
        Side::Right if x + 1 < width => Neighbour::Inside(pixel + 1),
        Side::Bottom if y + 1 < height => Neighbour::Inside(pixel + width),
        Side::Left | Side::Right => Neighbour::Beyond(y),
        Side::Top | Side::Bottom => Neighbour::Beyond(x),
    }
}

impl Tile<'_> {
    /// Restores what its neighbours' rims call for, and posts its own.
    pub fn restore(&mut self) {
        let (mut labels, width) = (self.first_labels(), self.rect.width);
        if let Some(proved) = self.dormant().map(Inherited::solved) {
            let mut contacts: Vec<(usize, Label)> = Vec::new();
            for seam in &self.seams {
                let pixels = along(self.rect, seam.side).map(|(y, x)| y * width + x);
                contacts.extend(pixels.zip(seam.other.restored_rim.iter().copied()));
            }
            while let Some((pixel, other)) = contacts.pop() {
                if labels[pixel] == proved[pixel] || !self.job.are_kept_apart(labels[pixel], other) {
                    continue;
                }
                labels[pixel] = proved[pixel];
                self.state.restored.push((pixel as u32, proved[pixel]));
                for side in Side::ALL {
                    if let Neighbour::Inside(next) = neighbour(self.rect, pixel, side) {
                        contacts.push((next, proved[pixel]));
                    }
                }
            }
        }
        for seam in &mut self.seams {
            seam.own.restored_rim = along(self.rect, seam.side).map(|(y, x)| labels[y * width + x]).collect();
            if seam.own.first_rim.is_empty() {
                seam.own.first_rim.clone_from(&seam.own.restored_rim);
            }
        }
    }

    /// Adds what the restored pixels have changed to the tile's losses. Along a seam, the first tile's are counted first.
    pub fn charge_restored(&mut self) -> Result<(), InputError> {
        let Some(inherited) = self.dormant().filter(|_| !self.state.restored.is_empty()) else { return Ok(()) };
        let (mut labels, mut planes, width) = (inherited.written(), Planes::default(), self.rect.width);
        self.grid.planes(self.rect, &mut planes)?;
        let edge_cost = edge_costs(self.grid, self.job.hole());
        for &(pixel, new) in &self.state.restored {
            let (pixel, old) = (pixel as usize, std::mem::replace(&mut labels[pixel as usize], new));
            let (y, x) = (pixel / width, pixel % width);
            let price = |label| pixel_cost(&planes, (y, x), label);
            self.state.losses[INSIDE] += price(new) - price(old);
            for side in Side::ALL {
                let (account, other) = match neighbour(self.rect, pixel, side) {
                    Neighbour::Inside(next) => (INSIDE, labels[next]),
                    Neighbour::Beyond(_) if self.is_at_frame(side) => continue,
                    Neighbour::Beyond(place) => (side as usize, self.label_beyond(side, place)?),
                };
                let strength = strength_towards(side, (y, x), width, &planes);
                self.state.losses[account] +=
                    edge_cost(side, strength, [new, other]) - edge_cost(side, strength, [old, other]);
            }
        }
        Ok(())
    }

    fn is_at_frame(&self, side: Side) -> bool {
        let (rect, frame) = (self.rect, self.job.tiling.shape().rect());
        [rect.left == 0, rect.top == 0, rect.right() == frame.right(), rect.bottom() == frame.bottom()][side as usize]
    }

    fn label_beyond(&self, side: Side, place: usize) -> Result<Label, InputError> {
        let border = self.seams.iter().find(|seam| seam.side == side).map(|seam| &seam.other);
        let rim = border.map(|border| if side.is_first() { &border.first_rim } else { &border.restored_rim });
        rim.and_then(|rim| rim.get(place)).copied().ok_or_else(|| {
            let Rect { top, left, .. } = self.rect;
            InputError::Invalid(format!(
                "to keep the legend's classes apart, merged patches must be undone far from any change, near row {top}, \
                 column {left}; leave out --update to label all of it"
            ))
        })
    }
}
