//! A rectangle's values in blocks of 16 x 16 pixels, with a plane for each label that has a value in the block.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use twox_hash::XxHash3_64;

use super::transpose;
use crate::grid::{Label, Rect, TOP};
use crate::simd::Simd;

/// The height and width of a block.
pub const SIDE: usize = 16;
/// The pixels of a block.
pub const AREA: usize = SIDE * SIDE;

/// Something for each pixel of a block, row by row.
pub type Plane<T> = [T; AREA];

/// Some pixels of a block: for each row, a bit for each column.
pub type Mask = [u16; SIDE];

/// No pixel.
pub const NO_PIXELS: Mask = [0; SIDE];

/// What a plane holds. The greater a value is, the better its label fits.
pub trait Value: Pod + PartialOrd + Send + Sync {
    /// The least. A plane that has no other is left out.
    const ABSENT: Self;
    /// That of the one label which a hole or a pinned pixel can have.
    const HELD: Self;
}

impl Value for u8 {
    const ABSENT: u8 = 0;
    const HELD: u8 = u8::MAX;
}

impl Value for i16 {
    const ABSENT: i16 = i16::MIN;
    const HELD: i16 = TOP;
}

impl Value for f32 {
    const ABSENT: f32 = f32::MIN;
    const HELD: f32 = 0.0;
}

#[derive(Clone, Copy, Debug)]
#[repr(C, align(64))]
struct Aligned<T>(Plane<T>);

// SAFETY: it is only its array, whose size is a multiple of the alignment, so it has no padding.
unsafe impl<T: Pod> Zeroable for Aligned<T> {}
// SAFETY: the same.
unsafe impl<T: Pod> Pod for Aligned<T> {}

/// The planes of some blocks, each block's top plane first, and the label of each plane.
#[derive(Debug)]
struct Arena<T> {
    planes: Vec<Aligned<T>>,
    labels: Vec<Label>,
}

#[derive(Clone, Debug)]
struct Entry {
    arena: usize,
    planes: Range<usize>,
    holes: Mask,
    held: Mask,
}

/// The values of a rectangle. Sheets share their planes, so to clone one or to [gather](Sheet::gather) some is cheap.
#[derive(Clone, Debug)]
pub struct Sheet<T> {
    height: usize,
    width: usize,
    /// Row by row.
    blocks: Vec<Entry>,
    arenas: Vec<Arc<Arena<T>>>,
}

/// One block of a sheet. Pixels beyond the sheet are [absent](Value::ABSENT) in every plane.
#[derive(Clone, Copy)]
pub struct Stack<'a, T> {
    /// The labels that have a plane, in ascending order.
    pub labels: &'a [Label],
    /// The pixels without data.
    pub holes: &'a Mask,
    /// Those and the pinned ones, at which only the best label is allowed.
    pub held: &'a Mask,
    planes: &'a [Aligned<T>],
}

/// Makes a [`Sheet`] block by block, row by row.
pub struct Builder<T> {
    sheet: Sheet<T>,
    arena: Arena<T>,
    /// Where the block that is being made begins in the arena.
    start: usize,
}

/// The blocks of so many rows and columns of pixels, row by row.
pub fn blocks_of(height: usize, width: usize) -> impl ExactSizeIterator<Item = Rect> {
    (0..height.div_ceil(SIDE) * width.div_ceil(SIDE)).map(move |index| block_at(height, width, index))
}

#[inline]
fn block_at(height: usize, width: usize, index: usize) -> Rect {
    let (top, left) = (index / width.div_ceil(SIDE) * SIDE, index % width.div_ceil(SIDE) * SIDE);
    Rect { top: top as u64, left: left as u64, height: SIDE.min(height - top), width: SIDE.min(width - left) }
}

/// The places in a plane of the pixels of a mask.
pub fn pixels_of(mask: &Mask) -> impl Iterator<Item = usize> {
    let rows = mask.iter().enumerate().filter(|(_, row)| **row != 0);
    rows.flat_map(|(y, &row)| (0..SIDE).filter(move |x| row >> x & 1 == 1).map(move |x| y * SIDE + x))
}

/// A plane of the square whose corner is the first of these values.
#[inline(always)]
pub fn square<T: Value>(values: &[T], stride: usize, (height, width): (usize, usize)) -> Plane<T> {
    let mut plane = [T::ABSENT; AREA];
    if (height, width) == (SIDE, SIDE) {
        for (y, row) in plane.as_chunks_mut::<SIDE>().0.iter_mut().enumerate() {
            row.copy_from_slice(&values[y * stride..][..SIDE]);
        }
    } else {
        (0..height).for_each(|y| plane[y * SIDE..][..width].copy_from_slice(&values[y * stride..][..width]));
    }
    plane
}

/// The pixels of such a square that are not valid.
#[inline(always)]
pub fn holes_of(valid: &[bool], stride: usize, (height, width): (usize, usize)) -> Mask {
    let mut holes = NO_PIXELS;
    for (y, holes) in holes.iter_mut().enumerate().take(height) {
        let row = &valid[y * stride..][..width];
        if row != [true; SIDE] {
            *holes = row.iter().enumerate().fold(0, |holes, (x, &is_valid)| holes | u16::from(!is_valid) << x);
        }
    }
    holes
}

/// The pixels of a rectangle within a block.
pub(super) fn mask_of(rect: Rect) -> Mask {
    let row = (((1u32 << rect.width) - 1) << rect.left) as u16;
    std::array::from_fn(|y| if (rect.top..rect.bottom()).contains(&(y as u64)) { row } else { 0 })
}

/// Whether each pixel is in a mask.
#[inline(always)]
pub fn flags_of(mask: &Mask) -> Plane<bool> {
    let mut flags = [false; AREA];
    for (flags, row) in flags.as_chunks_mut::<SIDE>().0.iter_mut().zip(mask) {
        flags.copy_from_slice(row.to_le_bytes().map(flags_of_byte).as_flattened());
    }
    flags
}

/// Whether each bit is set, from the lowest on.
#[inline(always)]
pub fn flags_of_byte(bits: u8) -> [bool; 8] {
    static FLAGS: [[bool; 8]; 256] = {
        let (mut flags, mut i) = ([[false; 8]; 256], 0);
        while i < 8 * 256 {
            flags[i / 8][i % 8] = (i / 8) >> (i % 8) & 1 == 1;
            i += 1;
        }
        flags
    };
    FLAGS[usize::from(bits)]
}

/// Raises each value to the other plane's, if that is greater.
#[inline(always)]
pub fn raise<T: Value>(plane: &mut Plane<T>, other: &Plane<T>) {
    plane.iter_mut().zip(other).for_each(|(own, &other)| *own = if other > *own { other } else { *own });
}

#[inline(always)]
fn is_absent<T: Value>(plane: &Plane<T>) -> bool {
    plane[0] == T::ABSENT && !plane.iter().fold(false, |has_any, &value| has_any | (value != T::ABSENT))
}

/// The value of each pixel's label. Beyond the block's own pixels it is absent, as their top is.
#[inline(always)]
pub(super) fn chosen<T: Value>(stack: &Stack<'_, T>, place: Rect, labels: &[Label], stride: usize) -> Plane<T> {
    let (corner, mut own) = (place.top as usize * stride + place.left as usize, [T::ABSENT; AREA]);
    let labels = square(&labels[corner..], stride, (place.height, place.width));
    // A block has few labels, which are taken in ascending order.
    let mut label = labels.iter().fold(Label::MAX, |least, &label| least.min(label));
    loop {
        if let Some(plane) = stack.plane_of(label) {
            for ((own, &value), &other) in own.iter_mut().zip(plane).zip(&labels) {
                // A choice between the two planes would become one between their addresses, which is not vectorised.
                let value = if other == label { value } else { T::ABSENT };
                *own = if value > *own { value } else { *own };
            }
        }
        let step = labels.iter().fold(Label::MAX, |least, other| least.min(other.wrapping_sub(label).wrapping_sub(1)));
        match label.checked_add(step).and_then(|next| next.checked_add(1)) {
            Some(next) => label = next,
            None => return own,
        }
    }
}

impl<'a, T: Value> Stack<'a, T> {
    /// Each pixel's greatest value.
    #[inline(always)]
    pub fn top(&self) -> &'a Plane<T> {
        &self.planes[0].0
    }

    /// The plane of one of its [labels](Stack::labels), by its place among those.
    #[inline(always)]
    pub fn plane(&self, slot: usize) -> &'a Plane<T> {
        &self.planes[slot + 1].0
    }

    /// The plane of any label, unless it has none.
    #[inline(always)]
    pub fn plane_of(&self, label: Label) -> Option<&'a Plane<T>> {
        match self.labels.get(usize::from(label)) == Some(&label) {
            true => Some(self.plane(label.into())),
            false => self.labels.binary_search(&label).ok().map(|slot| self.plane(slot)),
        }
    }

    /// The planes of so many labels, and the [rest](super::Values::Floats) if it has one.
    #[inline(always)]
    pub(super) fn split_rest(self, labels: usize) -> (Stack<'a, T>, Option<&'a Plane<T>>) {
        match self.labels.split_last() {
            Some((&last, own)) if usize::from(last) == labels => {
                (Stack { labels: own, planes: &self.planes[..=own.len()], ..self }, Some(self.plane(own.len())))
            }
            _ => (self, None),
        }
    }

    /// That of any label at one pixel.
    #[inline(always)]
    pub fn value(&self, pixel: usize, label: Label) -> T {
        self.plane_of(label).map_or(T::ABSENT, |plane| plane[pixel])
    }

    /// Asks for its first planes, which will soon be read.
    #[inline(always)]
    pub(super) fn prefetch(&self) {
        const LINES_MAX: usize = 64;
        cast_slice::<_, u8>(self.planes)
            .chunks(64)
            .take(LINES_MAX)
            .for_each(|line| crate::simd::prefetch(line.as_ptr()));
    }

    /// Its labels with their planes.
    #[inline(always)]
    pub fn planes(&self) -> impl Iterator<Item = (Label, &'a Plane<T>)> + use<'a, T> {
        self.labels.iter().copied().zip(self.planes[1..].iter().map(|plane| &plane.0))
    }
}

impl<T: Value> Builder<T> {
    /// With room for so many planes.
    pub fn new(height: usize, width: usize, planes: usize) -> Builder<T> {
        let blocks = height.div_ceil(SIDE) * width.div_ceil(SIDE);
        // Each block has a top plane, and one more is always begun.
        let room = planes + blocks + 1;
        let arena = Arena { planes: Vec::with_capacity(room), labels: Vec::with_capacity(room) };
        let sheet = Sheet { height, width, blocks: Vec::with_capacity(blocks), arenas: Vec::new() };
        let mut builder = Builder { sheet, arena, start: 0 };
        builder.begin_block();
        builder
    }

    /// The pixels of the block that is being made, or `None` when all are done.
    #[inline]
    pub fn place(&self) -> Option<Rect> {
        let (height, width, index) = (self.sheet.height, self.sheet.width, self.sheet.blocks.len());
        (index < height.div_ceil(SIDE) * width.div_ceil(SIDE)).then(|| block_at(height, width, index))
    }

    /// Gives that block a plane. Labels must ascend.
    #[inline(always)]
    pub fn add(&mut self, label: Label, plane: &Plane<T>) {
        self.arena.planes.push(Aligned(*plane));
        self.arena.labels.push(label);
    }

    /// Ends the block, and makes holes of some pixels, whatever the planes hold there.
    #[inline(always)]
    pub fn end_block(&mut self, holes: &Mask) {
        let inside = mask_of(Rect { top: 0, left: 0, ..self.place().expect("a block is being made") });
        let holes: Mask = std::array::from_fn(|y| holes[y] & inside[y]);
        let cleared: Mask = std::array::from_fn(|y| holes[y] | !inside[y]);
        if cleared != NO_PIXELS {
            self.clear(&cleared);
        }
        if holes != NO_PIXELS {
            let first = self.plane_of(0).iter_mut().zip(flags_of(&holes));
            first.for_each(|(value, is_hole)| *value = if is_hole { T::HELD } else { *value });
        }
        self.seal(holes, holes);
    }

    /// Makes the next blocks of at most one row of them, `[label][height][width]`. `valid` says which pixels have data.
    #[inline(always)]
    pub fn add_row(&mut self, planes: &[T], (height, width): (usize, usize), valid: Option<&[bool]>) {
        for left in (0..width).step_by(SIDE) {
            let size = (height, SIDE.min(width - left));
            for (label, plane) in planes.chunks_exact(height * width).enumerate() {
                self.add(label as Label, &square(&plane[left..], width, size));
            }
            self.end_block(&match valid {
                Some(valid) => holes_of(&valid[left..], width, size),
                None => NO_PIXELS,
            });
        }
    }

    /// The sheet, all of whose blocks have been made.
    pub fn finish(self) -> Sheet<T> {
        assert!(self.place().is_none(), "a sheet lacks some of its blocks");
        let Builder { mut sheet, mut arena, start } = self;
        arena.planes.truncate(start);
        if 8 * arena.planes.len() < 7 * arena.planes.capacity() {
            arena.planes.shrink_to_fit();
        }
        sheet.arenas.insert(0, Arc::new(arena));
        sheet
    }

    #[inline(always)]
    fn begin_block(&mut self) {
        self.start = self.arena.planes.len();
        self.add(0, &[T::ABSENT; AREA]);
    }

    #[inline(always)]
    fn clear(&mut self, pixels: &Mask) {
        let flags = flags_of(pixels);
        for Aligned(plane) in &mut self.arena.planes[self.start + 1..] {
            plane.iter_mut().zip(flags).for_each(|(value, is_set)| *value = if is_set { T::ABSENT } else { *value });
        }
    }

    /// A label's plane, which is added in its place if the block has none.
    fn plane_of(&mut self, label: Label) -> &mut Plane<T> {
        let first = self.start + 1;
        let slot = self.arena.labels[first..].binary_search(&label).unwrap_or_else(|slot| {
            self.arena.planes.insert(first + slot, Aligned([T::ABSENT; AREA]));
            self.arena.labels.insert(first + slot, label);
            slot
        });
        &mut self.arena.planes[first + slot].0
    }

    /// Drops the block's absent planes, and finds its top.
    #[inline(always)]
    fn seal(&mut self, holes: Mask, held: Mask) {
        let (Arena { planes, labels }, mut end, mut top) = (&mut self.arena, self.start + 1, [T::ABSENT; AREA]);
        for from in self.start + 1..planes.len() {
            if !is_absent(&planes[from].0) {
                raise(&mut top, &planes[from].0);
                if from != end {
                    (planes[end], labels[end]) = (planes[from], labels[from]);
                }
                end += 1;
            }
        }
        planes.truncate(end);
        labels.truncate(end);
        planes[self.start] = Aligned(top);
        self.sheet.blocks.push(Entry { arena: 0, planes: self.start..end, holes, held });
        self.begin_block();
    }

    /// Takes a block of another sheet as it is, without a copy of its planes.
    fn share(&mut self, other: &Sheet<T>, index: usize) {
        let (entry, arenas) = (&other.blocks[index], &mut self.sheet.arenas);
        let arena = &other.arenas[entry.arena];
        let known = arenas.iter().rposition(|own| Arc::ptr_eq(own, arena)).unwrap_or_else(|| {
            arenas.push(arena.clone());
            arenas.len() - 1
        });
        // The builder's own arena will be the first.
        self.sheet.blocks.push(Entry { arena: known + 1, ..entry.clone() });
    }

    /// Makes the block, which lies at `place`, of the parts of others that lie at theirs.
    #[inline(always)]
    fn stitch(&mut self, place: Rect, sources: &[(Rect, Stack<'_, T>)]) {
        let mut labels: Vec<Label> = sources.iter().flat_map(|(_, stack)| stack.labels).copied().collect();
        labels.sort_unstable();
        labels.dedup();
        labels.iter().for_each(|&label| self.add(label, &[T::ABSENT; AREA]));
        let (mut holes, mut held) = (NO_PIXELS, NO_PIXELS);
        for (source, stack) in sources {
            let both = source.intersection(place).expect("each source touches the block");
            let [from, to] =
                [source, &place].map(|it| Rect { top: both.top - it.top, left: both.left - it.left, ..both });
            // Rows are equally long in both planes, so one shift moves them all.
            let [first_from, first_to] = [from, to].map(|it| it.top as usize * SIDE + it.left as usize);
            let (length, mask) = ((both.height - 1) * SIDE + both.width, mask_of(to));
            let (flags, mut slot) = (flags_of(&mask), 0);
            for (label, plane) in stack.planes() {
                slot += labels[slot..].iter().position(|&it| it == label).expect("all are listed");
                let own = &mut self.arena.planes[self.start + 1 + slot].0[first_to..][..length];
                for ((own, &value), &is_set) in own.iter_mut().zip(&plane[first_from..]).zip(&flags[first_to..]) {
                    *own = if is_set { value } else { *own };
                }
            }
            for (y_from, y) in (from.top as usize..).zip(to.top as usize..to.bottom() as usize) {
                holes[y] |= stack.holes[y_from] >> from.left << to.left & mask[y];
                held[y] |= stack.held[y_from] >> from.left << to.left & mask[y];
            }
        }
        self.seal(holes, held);
    }
}

impl<T: Value> Sheet<T> {
    /// Its pixels, from row 0 and column 0.
    pub fn extent(&self) -> Rect {
        Rect { top: 0, left: 0, height: self.height, width: self.width }
    }

    /// The block in a row and a column of blocks.
    #[inline(always)]
    pub fn stack(&self, row: usize, column: usize) -> Stack<'_, T> {
        self.stack_at(row * self.width.div_ceil(SIDE) + column)
    }

    /// All its blocks with their pixels, row by row.
    #[inline(always)]
    pub fn stacks(&self) -> impl Iterator<Item = (Rect, Stack<'_, T>)> {
        blocks_of(self.height, self.width).enumerate().map(|(index, place)| (place, self.stack_at(index)))
    }

    /// The memory that it keeps in use.
    pub fn bytes(&self) -> usize {
        let planes: usize = self.arenas.iter().map(|arena| arena.planes.capacity()).sum();
        planes * (size_of::<Plane<T>>() + 1) + size_of_val(&self.blocks[..])
    }

    /// The same at most, for so many pixels in whole blocks.
    pub fn bytes_max(pixels: u64, labels: usize) -> u64 {
        let of_block = (labels + 1) * (size_of::<Plane<T>>() + 1) + size_of::<Entry>();
        pixels.div_ceil(AREA as u64).saturating_mul(of_block as u64)
    }

    /// The part `rect` of some sheets, which lie at the rectangles beside them and together cover it.
    #[inline(always)]
    pub fn gather(rect: Rect, sources: &[(Rect, &Sheet<T>)]) -> Sheet<T> {
        let (mut builder, mut parts) = (Builder::new(rect.height, rect.width, 0), Vec::new());
        'blocks: while let Some(place) = builder.place() {
            let place = Rect { top: rect.top + place.top, left: rect.left + place.left, ..place };
            parts.clear();
            for &(at, sheet) in sources {
                let Some(both) = at.intersection(place) else { continue };
                let span = |first: u64, end: u64| first as usize / SIDE..(end as usize).div_ceil(SIDE);
                for row in span(both.top - at.top, both.bottom() - at.top) {
                    for column in span(both.left - at.left, both.right() - at.left) {
                        let index = row * sheet.width.div_ceil(SIDE) + column;
                        let own = block_at(sheet.height, sheet.width, index);
                        let own = Rect { top: at.top + own.top, left: at.left + own.left, ..own };
                        if own == place {
                            builder.share(sheet, index);
                            continue 'blocks;
                        }
                        parts.push((own, sheet.stack_at(index)));
                    }
                }
            }
            builder.stitch(place, &parts);
        }
        builder.finish()
    }

    /// A copy that keeps no other sheet's planes in memory.
    pub(super) fn unshared(&self) -> Sheet<T> {
        let mut builder = Builder::new(self.height, self.width, self.stacks().map(|(_, it)| it.labels.len()).sum());
        for (_, stack) in self.stacks() {
            stack.planes().for_each(|(label, plane)| builder.add(label, plane));
            builder.seal(*stack.holes, *stack.held);
        }
        builder.finish()
    }

    /// With its rows as columns.
    #[inline(always)]
    pub(super) fn transposed<S: Simd>(&self) -> Sheet<T> {
        let turned = |mask: &Mask| match *mask == NO_PIXELS {
            true => NO_PIXELS,
            false => std::array::from_fn(|x| mask.iter().rev().fold(0, |row, &bits| row << 1 | bits >> x & 1)),
        };
        let mut builder =
            Builder::new(self.width, self.height, self.stacks().map(|(_, stack)| stack.labels.len()).sum());
        let mut room = [T::ABSENT; AREA];
        while let Some(place) = builder.place() {
            let stack = self.stack(place.left as usize / SIDE, place.top as usize / SIDE);
            stack.prefetch();
            for (label, plane) in stack.planes() {
                transpose::<S, T>((plane, SIDE), (&mut room, SIDE), SIDE, SIDE);
                builder.add(label, &room);
            }
            builder.seal(turned(stack.holes), turned(stack.held));
        }
        builder.finish()
    }

    /// The same sheet with some pixels held at a label. They are given by their places in it, row by row.
    pub(super) fn pinned(&self, pins: &[(usize, Label)]) -> Sheet<T> {
        self.rewritten(pins.iter().copied(), |builder, stack, pinned, pins| {
            pins.iter().for_each(|&(pixel, label)| builder.plane_of(label)[pixel] = T::HELD);
            builder.seal(*stack.holes, std::array::from_fn(|y| stack.held[y] | pinned[y]));
        })
    }

    /// The same sheet in which some pixels have data: a value for one of so many labels, and `rest` for the others.
    pub(super) fn overwritten(
        &self,
        labels: usize,
        fills: impl Iterator<Item = (usize, (Label, T))>,
        rest: T,
    ) -> Sheet<T> {
        self.rewritten(fills, |builder, stack, filled, fills| {
            for label in (0..=Label::MAX).take(labels) {
                let plane = builder.plane_of(label);
                fills.iter().for_each(|&(pixel, (own, best))| plane[pixel] = if label == own { best } else { rest });
            }
            let without = |mask: &Mask| std::array::from_fn(|y| mask[y] & !filled[y]);
            builder.seal(without(stack.holes), without(stack.held));
        })
    }

    /// Copies the blocks in which some pixels change, without those pixels' values, and has `end` finish each.
    fn rewritten<C: Copy>(
        &self,
        changes: impl Iterator<Item = (usize, C)>,
        end: impl Fn(&mut Builder<T>, Stack<'_, T>, Mask, &[(usize, C)]),
    ) -> Sheet<T> {
        let mut by_block = vec![Vec::new(); self.blocks.len()];
        for (pixel, change) in changes {
            let (y, x) = (pixel / self.width, pixel % self.width);
            by_block[y / SIDE * self.width.div_ceil(SIDE) + x / SIDE].push((y % SIDE * SIDE + x % SIDE, change));
        }
        let mut builder = Builder::new(self.height, self.width, 0);
        for (index, changes) in by_block.iter().enumerate() {
            if changes.is_empty() {
                builder.share(self, index);
                continue;
            }
            let (stack, mut changed) = (self.stack_at(index), NO_PIXELS);
            stack.planes().for_each(|(label, plane)| builder.add(label, plane));
            changes.iter().for_each(|&(pixel, _)| changed[pixel / SIDE] |= 1 << (pixel % SIDE));
            builder.clear(&changed);
            end(&mut builder, stack, changed, changes);
        }
        builder.finish()
    }

    /// It is the same for the same values, however they were put together.
    pub(super) fn hash(&self) -> u64 {
        let of_block = |(_, stack): (_, Stack<'_, T>)| {
            let seed = XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(stack.labels), cast_slice(stack.held));
            seed ^ XxHash3_64::oneshot(cast_slice(&stack.planes[1..]))
        };
        XxHash3_64::oneshot(cast_slice(&self.stacks().map(of_block).collect::<Vec<u64>>()))
    }

    /// Appends it to `bytes`, without its size.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        for (_, stack) in self.stacks() {
            let has_masks = *stack.held != NO_PIXELS || *stack.holes != NO_PIXELS;
            bytes.extend((stack.labels.len() as u16 * 2 + u16::from(has_masks)).to_le_bytes());
            if has_masks {
                bytes.extend(stack.holes.iter().chain(stack.held).flat_map(|row| row.to_le_bytes()));
            }
            bytes.extend(stack.labels);
        }
        self.stacks().for_each(|(_, stack)| bytes.extend_from_slice(cast_slice(&stack.planes[1..])));
    }

    /// Takes a sheet of this size off the front of `bytes`, unless they are not what [`Sheet::encode`] makes of one.
    #[inline(always)]
    pub fn decode(bytes: &mut &[u8], height: usize, width: usize, labels: usize) -> Option<Sheet<T>> {
        const { assert!(cfg!(target_endian = "little"), "planes are encoded as they lie in memory") };
        let mut blocks = Vec::new();
        for _ in blocks_of(height, width) {
            let head = u16::from_le_bytes(bytes.split_off(..2)?.try_into().ok()?);
            let mut masks = [NO_PIXELS; 2];
            if head % 2 == 1 {
                cast_slice_mut(&mut masks).copy_from_slice(bytes.split_off(..size_of::<[Mask; 2]>())?);
            }
            let listed = bytes.split_off(..usize::from(head / 2))?;
            let are_labels = listed.is_sorted_by(|a, b| a < b) && listed.iter().all(|&it| usize::from(it) < labels);
            blocks.push(are_labels.then_some((masks, listed))?);
        }
        let count: usize = blocks.iter().map(|(_, listed)| listed.len()).sum();
        let mut planes = bytes.split_off(..count * size_of::<Plane<T>>())?.chunks_exact(size_of::<Plane<T>>());
        let mut builder = Builder::new(height, width, count);
        for ([holes, held], listed) in blocks {
            for (&label, plane) in listed.iter().zip(&mut planes) {
                let plane: Plane<T> = bytemuck::pod_read_unaligned(plane);
                // No NaN passes.
                plane
                    .iter()
                    .fold(true, |all, &value| all & (value >= T::ABSENT))
                    .then(|| builder.add(label, &plane))?;
            }
            builder.seal(holes, held);
        }
        Some(builder.finish())
    }

    #[inline(always)]
    fn stack_at(&self, index: usize) -> Stack<'_, T> {
        let Entry { arena, planes, holes, held } = &self.blocks[index];
        let arena = &self.arenas[*arena];
        Stack {
            labels: &arena.labels[planes.start + 1..planes.end],
            holes,
            held,
            planes: &arena.planes[planes.clone()],
        }
    }
}
