//! Joins the fragments of pieces into patches. It looks only at the pieces' rims, and never at a corner, so one thread
//! keeps up with many that trace.
//!
//! What a square of pieces leaves unfinished has the form of one large piece, so the squares are joined in the same way.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use seamline_model::Rect;
use serde::{Deserialize, Serialize};

use crate::corners::Corner;
use crate::runs::{NOTHING, Run, overlaps};
use crate::spill::{Spill, Spilled};
use crate::trace::{Facts, Fragment, Side, Traced};

/// One piece's fragments, divided into those that are whole patches and those that may go on in another piece.
#[derive(Serialize, Deserialize)]
pub(crate) struct Divided {
    /// Those of a square have been written before it is sent.
    #[serde(skip)]
    pub inner: Inner,
    outer: Vec<Patch>,
    /// Only the sides that have a neighbour and some data. The key of a run here is a place in `outer`.
    rims: Vec<(Side, Vec<Run>)>,
}

/// The patches that lie within one piece.
#[derive(Default)]
pub(crate) struct Inner {
    pub patches: Vec<Fragment>,
    pub corners: Vec<Corner>,
}

/// Fragments that are known to belong together.
#[derive(Serialize, Deserialize)]
pub(crate) struct Patch {
    pub facts: Facts,
    /// How many corners it has, with those that will cancel.
    pub corner_count: usize,
    held: Vec<Vec<Corner>>,
    /// Whoever sends a patch has no disk for it.
    #[serde(skip)]
    spilled: Vec<Spilled>,
}

impl Divided {
    /// `piece` lies within `extent`.
    pub fn new(Traced { fragments, corners, rims }: Traced, piece: Rect, extent: Rect) -> Divided {
        let mut rims = Vec::from_iter(rims.into_iter().filter(|&(side, _)| Seam::at(piece, side, extent).is_some()));
        rims.retain(|(_, rim)| rim.iter().any(|run| run.key != NOTHING));
        let (mut outer, mut places) = (Vec::new(), vec![NOTHING; fragments.len()]);
        for run in rims.iter_mut().flat_map(|(_, rim)| rim).filter(|run| run.key != NOTHING) {
            let (fragment, place) = (&fragments[run.key as usize], &mut places[run.key as usize]);
            if *place == NOTHING {
                *place = outer.len() as u32;
                let own = corners[fragment.corners.clone()].to_vec();
                outer.push(Patch { facts: fragment.facts, corner_count: own.len(), held: vec![own], spilled: vec![] });
            }
            run.key = *place;
        }
        let mut inner = Inner::default();
        for (fragment, _) in fragments.into_iter().zip(places).filter(|&(_, place)| place == NOTHING) {
            let start = inner.corners.len();
            inner.corners.extend_from_slice(&corners[fragment.corners]);
            inner.patches.push(Fragment { facts: fragment.facts, corners: start..inner.corners.len() });
        }
        Divided { inner, outer, rims }
    }

    /// That of a piece without data.
    pub fn void() -> Divided {
        Divided { inner: Inner::default(), outer: Vec::new(), rims: Vec::new() }
    }
}

impl Patch {
    /// Its corners, in order.
    pub fn into_corners(self, spill: Option<&Spill>) -> io::Result<Vec<Corner>> {
        let mut corners = Vec::with_capacity(self.corner_count);
        self.held.into_iter().for_each(|held| corners.extend(held));
        for spilled in self.spilled {
            spill.expect("it has come from one").take(spilled, &mut corners)?;
        }
        // This sort merges the fragments, each of which is in order.
        corners.sort();
        Ok(corners)
    }

    fn held_count(&self) -> usize {
        self.held.iter().map(Vec::len).sum()
    }
}

/// The line between two pieces, by its first point.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Seam {
    top: u64,
    left: u64,
    is_level: bool,
}

impl Seam {
    /// There is none at the edge of `extent`.
    fn at(piece: Rect, side: Side, extent: Rect) -> Option<Seam> {
        let Rect { top, left, .. } = piece;
        match side {
            Side::Top => (top > extent.top).then_some(Seam { top, left, is_level: true }),
            Side::Left => (left > extent.left).then_some(Seam { top, left, is_level: false }),
            Side::Bottom => {
                (piece.bottom() < extent.bottom()).then_some(Seam { top: piece.bottom(), left, is_level: true })
            }
            Side::Right => {
                (piece.right() < extent.right()).then_some(Seam { top, left: piece.right(), is_level: false })
            }
        }
    }
}

/// A fragment's place in a forest whose roots are the unfinished patches.
#[derive(Clone)]
struct Link(Rc<RefCell<Node>>);

enum Node {
    /// `loose_ends` counts its runs on the rims that have not met their neighbours. It is finished when there are none.
    Unfinished {
        patch: Patch,
        loose_ends: usize,
    },
    JoinedTo(Link),
    /// If it had loose ends, it was too large, and what lies beyond those becomes other patches.
    Finished,
}

impl Link {
    fn root(&self) -> Link {
        let mut link = self.clone();
        loop {
            let parent = match &*link.0.borrow() {
                Node::JoinedTo(parent) => parent.clone(),
                _ => break,
            };
            link = parent;
        }
        link
    }
}

/// A rim that waits for its neighbour, with the fragment of each run.
struct Rim {
    runs: Vec<Run>,
    links: Vec<Option<Link>>,
}

/// Takes pieces, each after those above it and to its left, and gives the patches that they finish.
pub(crate) struct Joiner<'a> {
    /// The part of the map that its pieces lie in.
    area: Rect,
    limits: Limits,
    /// Whether a patch gets a vertex wherever its neighbour changes along a seam.
    sets_pins: bool,
    spill: Option<&'a Spill>,
    rims: BTreeMap<Seam, Rim>,
    /// Those that face out of the area, by their side and by how far along that they begin.
    outer_rims: BTreeMap<(Side, u16), Rim>,
    held_count: usize,
    finished: Vec<Patch>,
}

/// What bounds the memory, in corners.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// A patch that has more is finished as it is.
    pub patch: usize,
    /// If all unfinished patches have more in memory, they go to the disk.
    pub held: usize,
}

impl Joiner<'_> {
    /// Without a `spill`, all corners stay in memory.
    pub fn new(area: Rect, limits: Limits, sets_pins: bool, spill: Option<&Spill>) -> Joiner<'_> {
        let (rims, outer_rims) = Default::default();
        Joiner { area, limits, sets_pins, spill, rims, outer_rims, held_count: 0, finished: Vec::new() }
    }

    /// The corners of unfinished patches that are in memory.
    pub fn held_count(&self) -> usize {
        self.held_count
    }

    /// Gives the piece's inner patches, and the others that are finished with it.
    pub fn take(&mut self, piece: Rect, Divided { inner, outer, rims }: Divided) -> io::Result<(Inner, Vec<Patch>)> {
        let mut loose_ends = vec![0; outer.len()];
        let runs = rims.iter().flat_map(|(_, runs)| runs);
        runs.filter(|run| run.key != NOTHING).for_each(|run| loose_ends[run.key as usize] += 1);
        self.held_count += outer.iter().map(Patch::held_count).sum::<usize>();
        let nodes = outer.into_iter().zip(loose_ends).map(|(patch, loose_ends)| Node::Unfinished { patch, loose_ends });
        let links = Vec::from_iter(nodes.map(|node| Link(Rc::new(RefCell::new(node)))));

        let area = self.area;
        let seam_at = |side| Seam::at(piece, side, area);
        let earlier =
            [Side::Top, Side::Left].map(|side| (side, seam_at(side).and_then(|seam| self.rims.remove(&seam))));
        let mut met = Vec::new();
        for (side, runs) in rims {
            let rim = Rim { links: runs.iter().map(|run| links.get(run.key as usize).cloned()).collect(), runs };
            let Some(seam) = seam_at(side) else {
                let is_level = matches!(side, Side::Top | Side::Bottom);
                let along = if is_level { piece.left - area.left } else { piece.top - area.top };
                self.outer_rims.insert((side, along as u16), rim);
                continue;
            };
            if matches!(side, Side::Bottom | Side::Right) {
                self.rims.insert(seam, rim);
                continue;
            }
            // A side without data has left no rim.
            if let Some((_, Some(neighbour))) = earlier.iter().find(|(other, _)| *other == side) {
                overlaps(&neighbour.runs, &rim.runs, |start, _, theirs, ours| {
                    for (rim, run) in [(neighbour, theirs), (&rim, ours)] {
                        // Here a border from the other side ends on this fragment's edge.
                        if let Some(link) =
                            rim.links[run].as_ref().filter(|_| self.sets_pins && rim.runs[run].start != start)
                        {
                            let (down, across) = if side == Side::Top { (0, start) } else { (start, 0) };
                            self.add(
                                &link.root(),
                                Corner::pin(piece.top + u64::from(down), piece.left + u64::from(across)),
                            );
                        }
                    }
                    if let (Some(theirs), Some(ours)) = (&neighbour.links[theirs], &rim.links[ours]) {
                        self.join(theirs.root(), ours.root());
                    }
                });
            }
            met.push(rim);
        }
        for rim in earlier.into_iter().filter_map(|(_, rim)| rim).chain(met) {
            rim.links.iter().flatten().for_each(|link| self.tie_off(&link.root()));
        }
        if let Some(spill) = self.spill.filter(|_| self.held_count > self.limits.held) {
            self.spill_all(spill)?;
        }
        Ok((inner, std::mem::take(&mut self.finished)))
    }

    /// The whole area as one piece, which has the patches that may go on beyond it.
    pub fn end(self) -> Divided {
        let (mut whole, mut places) = (Divided::void(), BTreeMap::new());
        let mut place_of = |link: &Link| {
            let root = link.root();
            *places.entry(Rc::as_ptr(&root.0)).or_insert_with(|| match root.0.replace(Node::Finished) {
                Node::Unfinished { patch, .. } => {
                    whole.outer.push(patch);
                    whole.outer.len() as u32 - 1
                }
                _ => NOTHING,
            })
        };
        let fill_up = |runs: &mut Vec<Run>, end: u16| {
            let start = runs.last().map_or(0, |last| last.end);
            runs.extend((start < end).then_some(Run { start, end, key: NOTHING }));
        };
        let mut sides = BTreeMap::<Side, Vec<Run>>::new();
        for (&(side, along), rim) in &self.outer_rims {
            let runs = sides.entry(side).or_default();
            fill_up(runs, along);
            for (run, link) in rim.runs.iter().zip(&rim.links) {
                let key = link.as_ref().map_or(NOTHING, &mut place_of);
                runs.push(Run { start: along + run.start, end: along + run.end, key });
            }
        }
        for (side, runs) in &mut sides {
            let is_level = matches!(side, Side::Top | Side::Bottom);
            fill_up(runs, if is_level { self.area.width } else { self.area.height } as u16);
        }
        let handed_on = whole.outer.iter().map(Patch::held_count).sum::<usize>();
        assert!(self.rims.is_empty() && self.held_count == handed_on, "a patch was left unfinished");
        Divided { rims: sides.into_iter().collect(), ..whole }
    }

    /// Joins two roots whose pixels share a side, if they have one key.
    fn join(&mut self, one: Link, other: Link) {
        let about = |link: &Link| match &*link.0.borrow() {
            Node::Unfinished { patch, .. } => Some((patch.facts.key, patch.corner_count)),
            _ => None,
        };
        let Some((ours, theirs)) = about(&one).zip(about(&other)) else { return };
        if ours.0 != theirs.0 || Rc::ptr_eq(&one.0, &other.0) {
            return;
        }
        let (greater, lesser) = if ours.1 >= theirs.1 { (one, other) } else { (other, one) };
        let Node::Unfinished { patch: added, loose_ends: more } = lesser.0.replace(Node::JoinedTo(greater.clone()))
        else {
            unreachable!("it was unfinished just now")
        };
        if let Node::Unfinished { patch, loose_ends } = &mut *greater.0.borrow_mut() {
            patch.facts.pixels += added.facts.pixels;
            patch.facts.measured += added.facts.measured;
            patch.corner_count += added.corner_count;
            patch.held.extend(added.held);
            patch.spilled.extend(added.spilled);
            *loose_ends += more;
        }
        if ours.1 + theirs.1 > self.limits.patch {
            self.finish(&greater);
        }
    }

    fn add(&mut self, root: &Link, corners: [Corner; 2]) {
        if let Node::Unfinished { patch, .. } = &mut *root.0.borrow_mut() {
            patch.held.push(corners.into());
            patch.corner_count += corners.len();
            self.held_count += corners.len();
        }
    }

    /// Notes that one of a root's loose ends has met its neighbour.
    fn tie_off(&mut self, root: &Link) {
        let mut node = root.0.borrow_mut();
        let Node::Unfinished { loose_ends, .. } = &mut *node else { return };
        *loose_ends -= 1;
        if *loose_ends == 0 {
            drop(node);
            self.finish(root);
        }
    }

    fn finish(&mut self, root: &Link) {
        let Node::Unfinished { patch, .. } = root.0.replace(Node::Finished) else {
            unreachable!("it is finished twice")
        };
        self.held_count -= patch.held_count();
        self.finished.push(patch);
    }

    fn spill_all(&mut self, spill: &Spill) -> io::Result<()> {
        for link in self.rims.values().chain(self.outer_rims.values()).flat_map(|rim| &rim.links).flatten() {
            if let Node::Unfinished { patch, .. } = &mut *link.root().0.borrow_mut()
                && !patch.held.is_empty()
            {
                let corners = std::mem::take(&mut patch.held).concat();
                patch.spilled.push(spill.put(&corners)?);
                self.held_count -= corners.len();
            }
        }
        Ok(())
    }
}
