//! Decodes the pieces of an uploaded graph within the memory that was admitted for them.
//!
//! One byte can stand for a score of eight, or for an empty table of 24. So each list's length is counted against that
//! memory before the list is made. What goes beyond it must be [reserved](seamline_io::memory), as the children of regions
//! may have to be: a header does not count them.

use seamline_io::memory::Reservation;
use seamline_model::InputError;
use seamline_model::graph::{Features, Piece, Region};
use serde::de::DeserializeOwned;

use super::Shelf;

/// What the allocator adds to each list.
const LIST_OVERHEAD_BYTES: u64 = 16;
/// The least that is reserved at a time.
const RESERVED_BYTES_MIN: u64 = 64 << 10;

pub(super) struct Unpacker<'a> {
    shelf: &'a Shelf,
    rest: &'a [u8],
    /// The memory that further lists may take.
    room: u64,
    pub reservation: Reservation,
}

impl<'a> Unpacker<'a> {
    pub fn new(shelf: &'a Shelf, content: &'a [u8], room: u64) -> Unpacker<'a> {
        Unpacker { shelf, rest: content, room, reservation: Reservation::default() }
    }

    /// The fields are read in the order in which they are written here, which is that of their encoding.
    pub fn piece(&mut self) -> Result<Piece, InputError> {
        Ok(Piece {
            tile: self.value()?,
            variables: self.list(Self::value)?,
            own: self.value()?,
            scores: self.list(Self::value)?,
            regions: self.list(Self::region)?,
            tables: self.list(|it| it.list(Self::value))?,
            ceiling: self.value()?,
            features: Features {
                variables: self.list(Self::value)?,
                regions: self.list(Self::value)?,
                annotations: self.list(Self::value)?,
            },
        })
    }

    fn region(&mut self) -> Result<Region, InputError> {
        Ok(Region {
            number: self.value()?,
            scope: self.list(Self::value)?,
            table: self.value()?,
            children: self.list(Self::value)?,
            count: self.value()?,
            owner: self.value()?,
        })
    }

    /// Something that holds no list.
    pub fn value<T: DeserializeOwned + Copy>(&mut self) -> Result<T, InputError> {
        let value;
        (value, self.rest) = postcard::take_from_bytes(self.rest).map_err(|_| self.broken())?;
        Ok(value)
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T, InputError>) -> Result<Vec<T>, InputError> {
        let length: usize = self.value()?;
        if length > self.rest.len() {
            return Err(self.broken());
        }
        if length > 0 {
            self.take_room((length * size_of::<T>()) as u64 + LIST_OVERHEAD_BYTES)?;
        }
        let mut items = Vec::with_capacity(length);
        for _ in 0..length {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn take_room(&mut self, bytes: u64) -> Result<(), InputError> {
        if bytes > self.room {
            let more = (bytes - self.room).max(RESERVED_BYTES_MIN);
            self.reservation.grow(more, format_args!("a piece of {}", self.shelf.name))?;
            self.room += more;
        }
        self.room -= bytes;
        Ok(())
    }

    pub fn broken(&self) -> InputError {
        self.shelf.invalid("a bundle does not hold its tiles")
    }
}
