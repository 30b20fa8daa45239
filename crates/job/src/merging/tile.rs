//! One tile's part in the passes.
//!
//! A tile begins a pass by posting its pieces along each seam. Once its neighbours have posted theirs, it describes its
//! pieces, and votes for each as soon as it knows the size of that patch and of those beside it. When every one of its
//! patches has a verdict, it relabels and begins the next pass. Nothing waits for the controller, or for far tiles.
//!
//! A tile whose small patches are all stuck stays in its pass until a neighbour leaves that.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_grid_labeling::{Merged, digest_of};
use seamline_model::{Grid, InputError, Label, Planes, Rect, Side, Turn, codec};
use serde::{Deserialize, Serialize};

use super::bulletin::{Border, Bulletin, Part, Patch, Piece, PieceId, Situation, Verdict, Vote, sorted};
use super::dates::Histories;
use super::fragments::{Beyond, Contact, Fragment, NO_PRICE, Partition, Prices, RULED_OUT, Sets, contact_costs};
use super::parent::Inherited;
use super::{Merging, Tally};
use crate::masked::{joined, pack_labels, unpack_labels, with_merged};

/// The place of the inside among a tile's [losses](Merged::losses).
pub(super) const INSIDE: usize = 4;

/// What a tile keeps while it has small patches.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct State {
    /// Its output in the solver's best round.
    solved: Bytes,
    inherited: Option<Inherited>,
    /// In a series it has neither, but the packed labels of one date.
    of_date: Bytes,
    /// The pixels that it has [restored](super::restoring), with their labels.
    pub restored: Vec<(u32, Label)>,
    is_surveyed: bool,
    pass: u32,
    fragments: Vec<Fragment>,
    /// The ground that each covers, if any class's minimum is in that.
    areas: Vec<u64>,
    /// For each seam, the fragment of each run.
    rims: Vec<Vec<u32>>,
    contacts: Vec<Contact>,
    /// For each fragment, or none before the model has been read.
    prices: Vec<Prices>,
    /// What its part of the changes so far has cost, as in [`Merged`].
    pub losses: [i128; 5],
    /// Its pieces whose patches were stuck in the pass before.
    dead_ends: BTreeMap<PieceId, Situation>,
    /// The patches that begin in it and have stayed stuck to the end.
    pub unmerged: u64,
}

/// A seam, with the tile's own border and its neighbour's.
pub(super) struct Seam {
    pub side: Side,
    pub own: Border,
    pub other: Border,
}

pub(super) struct Tile<'a> {
    pub job: &'a Merging,
    /// The job's, or in a series that of the date, which has the other dates around it.
    pub grid: &'a dyn Grid,
    pub histories: Option<&'a Histories<'a>>,
    pub rect: Rect,
    pub state: State,
    pub seams: Vec<Seam>,
}

/// The tile's pieces in one pass, and then those of its neighbours.
struct Pieces {
    all: Vec<Piece>,
    /// That of each of its own, as [`Merging::min_size`] counts it.
    sizes: Vec<u64>,
    /// The piece of each fragment, and then of each ghost.
    of: Vec<u32>,
}

impl State {
    /// For one date of a series.
    pub fn of_labels(labels: &[Label]) -> State {
        State { of_date: pack_labels(labels), ..State::default() }
    }
}

impl Seam {
    /// Those with these sides and places in the inbox. They are blank unless the tile `has_begun`.
    pub fn all_of(turn: Turn<'_>, slots: &[(Side, usize)], has_begun: bool) -> Vec<Seam> {
        let border = |bytes: &[u8]| codec::decode(if has_begun { bytes } else { &[] });
        let seam = |&(side, slot): &(_, usize)| Seam {
            side,
            own: border(&turn.record.borders[slot]),
            other: border(&turn.inbox[slot]),
        };
        slots.iter().map(seam).collect()
    }
}

impl Tile<'_> {
    /// Takes up the solver's labels or the parent's, without reading the model.
    pub fn take_up(&mut self, solved: Bytes, inherited: Option<Inherited>) {
        let losses = inherited.as_ref().filter(|_| solved.is_empty()).map_or([0; 5], |it| it.merged.losses);
        self.state = State { solved, inherited, losses, ..State::default() };
    }

    pub fn has_begun(&self) -> bool {
        !self.state.fragments.is_empty()
    }

    /// Begins the first pass.
    pub fn begin(&mut self) {
        let ((labels, partition), is_solved) = (self.partition(), !self.state.solved.is_empty());
        self.state.fragments = partition.fragments(&labels);
        if let Some(ground) = &self.job.map.min_ground {
            self.state.areas = vec![0; self.state.fragments.len()];
            for (&fragment, area) in partition.of_pixel.iter().zip(ground.pixel_areas.of(self.rect)) {
                self.state.areas[fragment as usize] += area;
            }
        }
        let all = sorted(self.state.fragments.iter().map(|fragment| fragment.label).collect());
        for seam in &mut self.seams {
            let (fragments, runs) = partition.rim(seam.side).into_iter().unzip();
            seam.own = Border { runs, is_solved, labels: all.clone(), ..Border::default() };
            self.state.rims.push(fragments);
        }
        let pieces = self.pieces();
        self.post(&pieces);
    }

    /// Goes through as many passes as its neighbours' borders allow.
    pub fn advance(&mut self) -> Result<(), InputError> {
        let mut planes = None;
        while !self.is_finished() {
            let mut pieces = self.pieces();
            let has_heard = self.add_ghosts(&mut pieces);
            if has_heard && !self.state.is_surveyed {
                self.survey(&pieces, &mut planes)?;
                // Pins may have settled all that was left.
                self.post(&self.pieces());
                continue;
            }
            if has_heard {
                self.describe(&mut pieces);
                while let Err(unpriced) = self.vote(&mut pieces) {
                    self.price(&pieces, &self.partition().1, &unpriced, &mut planes)?;
                }
            }
            self.post(&pieces);
            if !has_heard || self.is_idle(&pieces) || !self.relabel(&mut pieces) {
                break;
            }
        }
        Ok(())
    }

    /// Whether another pass would change nothing, and no neighbour needs one.
    fn is_idle(&self, pieces: &Pieces) -> bool {
        pieces.all[..pieces.sizes.len()].iter().all(|piece| piece.patch.is_at_rest())
            && self.seams.iter().all(|seam| seam.own.is_final() || !seam.other.has_left(self.state.pass))
    }

    /// Settles its stuck patches, once all tiles are idle.
    pub fn close(&mut self) {
        let mut pieces = self.pieces();
        let has_heard = self.add_ghosts(&mut pieces);
        self.describe(&mut pieces);
        assert!(has_heard && self.is_idle(&pieces), "merging has come to a standstill");
        for piece in &mut pieces.all[..pieces.sizes.len()] {
            self.state.unmerged += u64::from(piece.patch.stuck_at() == Some(piece.id));
            piece.patch = Patch::Settled;
        }
        self.post(&pieces);
    }

    /// What it has of the parent, if it is dormant in an update.
    pub fn dormant(&self) -> Option<&Inherited> {
        self.state.inherited.as_ref().filter(|_| self.state.solved.is_empty())
    }

    pub fn is_finished(&self) -> bool {
        self.has_begun()
            && (self.state.is_surveyed || self.dormant().is_none())
            && self.state.fragments.iter().all(|it| it.is_settled)
    }

    /// The output of a tile that is finished, and its part of the sums.
    pub fn result(&self) -> (Bytes, Tally) {
        let labels = self.labels();
        let merged = Merged::new(
            &self.dormant().map_or_else(|| self.first_labels(), Inherited::solved),
            &labels,
            self.state.losses,
        );
        let output = match self.dormant() {
            None => with_merged(&self.state.solved, (merged != Merged::default()).then_some((&labels[..], &merged))),
            Some(inherited) if inherited.merged == merged => Bytes::new(),
            Some(_) if self.job.map.has_holes => with_merged(&joined(&[], &[]), Some((&labels, &merged))),
            Some(_) => with_merged(&[], Some((&labels, &merged))),
        };
        let (pixels, loss) = (merged.pixels.into(), merged.losses.iter().sum());
        let (unmerged, digest) = (self.state.unmerged, digest_of(self.rect, &labels));
        let mut tally = Tally { pixels, loss, unmerged, digest, ..Tally::default() };
        if let Some(inherited) = &self.state.inherited {
            tally = tally.merge(inherited.replaced_by(&labels, self.dormant().is_some()));
        }
        (output, tally)
    }

    /// Those of a tile that is finished.
    pub fn labels(&self) -> Vec<Label> {
        assert!(self.seams.iter().all(|seam| seam.own.is_final()), "a tile has finished without telling a neighbour");
        self.partition().1.of_pixel.iter().map(|&fragment| self.state.fragments[fragment as usize].label).collect()
    }

    /// The labels that it has begun with.
    pub fn first_labels(&self) -> Vec<Label> {
        if self.histories.is_some() {
            return unpack_labels(&self.state.of_date, self.rect).expect("it has packed them");
        }
        let solved = || self.job.map.decode_labels(&with_merged(&self.state.solved, None), self.rect);
        let mut labels = self.dormant().map(Inherited::written).or_else(solved).expect("an output of this job");
        self.state.restored.iter().for_each(|&(pixel, label)| labels[pixel as usize] = label);
        labels
    }

    fn partition(&self) -> (Vec<Label>, Partition) {
        let labels = self.first_labels();
        let partition = Partition::of(&labels, self.rect);
        (labels, partition)
    }

    /// Its own pieces, of whose patches nothing is known yet beyond this tile.
    fn pieces(&self) -> Pieces {
        let State { fragments, contacts, .. } = &self.state;
        let (mut sets, label) = (Sets::new(fragments.len()), |end: u32| fragments.get(end as usize).map(|it| it.label));
        for &Contact { ends: [a, b], .. } in contacts.iter().filter(|it| label(it.ends[0]) == label(it.ends[1])) {
            sets.join(a, b);
        }
        let mut pieces = Pieces { all: Vec::new(), sizes: Vec::new(), of: sets.numbered() };
        for (number, (fragment, &piece)) in fragments.iter().zip(&pieces.of).enumerate() {
            let &Fragment { label, pixels, first, is_settled } = fragment;
            let (piece, Rect { top, left, width, .. }) = (piece as usize, self.rect);
            if piece == pieces.all.len() {
                let (y, x) = (u64::from(first) / width as u64, u64::from(first) % width as u64);
                let id = (top + y) * self.job.tiling.shape().width + left + x;
                pieces.all.push(Piece { id, label, patch: Patch::Open(Vec::new()) });
                pieces.sizes.push(0);
            }
            pieces.sizes[piece] += match &self.job.map.min_ground {
                Some(ground) => ground.size(label, pixels, self.state.areas[number]),
                None => pixels.into(),
            };
            if is_settled || pieces.sizes[piece] >= self.job.min_size(label) {
                pieces.all[piece].patch = Patch::Settled;
            }
        }
        pieces
    }

    /// Adds the neighbours' pieces, and says whether all have been posted.
    fn add_ghosts(&self, pieces: &mut Pieces) -> bool {
        for Seam { own, other, .. } in self.seams.iter().filter(|seam| !seam.other.runs.is_empty()) {
            // Beyond a side that is settled, the neighbour no longer waits for this tile, and its pieces do not matter.
            let bulletin = if own.is_final() { other.bulletins.last() } else { other.bulletin(self.state.pass) };
            let Some(bulletin) = bulletin else { return false };
            pieces.of.extend(bulletin.of_run.iter().map(|piece| piece + pieces.all.len() as u32));
            pieces.all.extend(bulletin.pieces.iter().cloned());
        }
        true
    }

    fn planes<'p>(&self, read: &'p mut Option<Planes>) -> Result<&'p Planes, InputError> {
        if read.is_none() {
            self.grid.planes(self.rect, read.insert(Planes::default()))?;
        }
        Ok(read.as_ref().expect("they have just been read"))
    }

    /// Reads the pins. A dormant tile seldom has a small patch, so only the others read their edges and scores at once.
    fn survey(&mut self, pieces: &Pieces, read: &mut Option<Planes>) -> Result<(), InputError> {
        let (labels, partition) = self.partition();
        self.state.is_surveyed = true;
        for (&fragment, pin) in partition.of_pixel.iter().zip(self.grid.pins(self.rect)?) {
            self.state.fragments[fragment as usize].is_settled |= pin.is_some();
        }
        let Some(solved) = self.dormant().map(Inherited::solved) else {
            return self.price(pieces, &partition, &[], read);
        };
        for (number, &Seam { side, ref other, .. }) in self.seams.iter().enumerate() {
            if other.is_solved {
                // That neighbour has yet to merge anything, so all that the seam loses is due to this tile.
                let (beyond, planes) = (other.first_labels(), self.planes(read)?);
                let cost = |own| partition.seam_cost(side, [own, &beyond], self.job.hole(), self.grid, planes);
                self.state.losses[side as usize] = cost(&labels) - cost(&solved);
            } else if other.runs.is_empty() {
                // No small patch reaches from a tile that has woken to one that takes no part.
                self.state.rims[number].iter().for_each(|&it| self.state.fragments[it as usize].is_settled = true);
            }
        }
        self.find_contacts(pieces, &partition, None);
        Ok(())
    }

    fn find_contacts(&mut self, pieces: &Pieces, partition: &Partition, planes: Option<&Planes>) {
        let hole = self.job.hole();
        let mut ghosts = self.state.fragments.len() as u32..;
        let has_data = |&ghost: &u32| Some(pieces.all[pieces.of[ghost as usize] as usize].label) != hole;
        let of_run = |(length, ghost): (u32, u32)| std::iter::repeat_n(Some(ghost).filter(has_data), length as usize);
        let beyond =
            |seam: &Seam| (seam.side, seam.other.runs.iter().copied().zip(&mut ghosts).flat_map(of_run).collect());
        let beyond: Vec<Beyond> = self.seams.iter().map(beyond).collect();
        self.state.contacts = partition.contacts(&self.state.fragments, hole, &beyond, self.grid, planes);
    }

    fn price(
        &mut self,
        pieces: &Pieces,
        partition: &Partition,
        wanted: &[Label],
        read: &mut Option<Planes>,
    ) -> Result<(), InputError> {
        if self.state.prices.is_empty() {
            self.find_contacts(pieces, partition, Some(self.planes(read)?));
        }
        let foreign: Vec<_> = self.seams.iter().flat_map(|seam| seam.other.labels.iter().copied()).collect();
        let State { fragments, contacts, .. } = &self.state;
        let masked = self.job.masked(self.histories.map_or(0, Histories::date));
        let mut fresh = partition.prices(fragments, contacts, [&foreign, wanted], self.planes(read)?, masked);
        self.histories.iter().try_for_each(|histories| histories.add_prices(partition, &mut fresh))?;
        self.state.prices.resize(fresh.len(), Prices::new());
        for (known, fresh) in self.state.prices.iter_mut().zip(fresh) {
            *known = sorted([std::mem::take(known), fresh].concat());
        }
        Ok(())
    }

    /// Each contact of each of its own pieces with another, as the numbers of the two.
    fn meetings(&self, pieces: &Pieces) -> Vec<[usize; 2]> {
        let ends = self.state.contacts.iter().map(|contact| contact.ends.map(|end| pieces.of[end as usize] as usize));
        ends.flat_map(|[a, b]| [[a, b], [b, a]])
            .filter(|&[own, other]| own != other && own < pieces.sizes.len())
            .collect()
    }

    /// Gives each of its open pieces all that is known of its patch.
    fn describe(&self, pieces: &mut Pieces) {
        let meetings = self.meetings(pieces);
        let (own, ghosts) = pieces.all.split_at_mut(pieces.sizes.len());
        for (piece, &size) in own.iter_mut().zip(&pieces.sizes).filter(|(piece, _)| piece.patch != Patch::Settled) {
            let (id, dead_end) = (piece.id, self.state.dead_ends.get(&piece.id).cloned());
            piece.patch =
                Patch::Open(vec![Part { id, size, links: Vec::new(), beside: Vec::new(), vote: None, dead_end }]);
        }
        for [piece, other] in meetings {
            let ghost = other.checked_sub(own.len()).map(|ghost| &ghosts[ghost]);
            let (label, piece) = (ghost.unwrap_or_else(|| &own[other]).label, &mut own[piece]);
            match (ghost.filter(|_| label == piece.label), piece.part()) {
                (Some(ghost), Some(part)) => {
                    part.links.extend((!part.links.contains(&ghost.id)).then_some(ghost.id));
                    piece.patch.learn(&ghost.patch);
                }
                (None, Some(part)) if !part.beside.contains(&label) => part.beside.push(label),
                _ => {}
            }
        }
        own.iter_mut().for_each(|piece| piece.patch.judge(self.job.min_size(piece.label)));
    }

    /// Votes for each of its pieces that it can. If it lacks the price of some labels, it gives those instead.
    fn vote(&self, pieces: &mut Pieces) -> Result<(), Vec<Label>> {
        let is_at_rest: Vec<_> = pieces.all.iter().map(|piece| piece.patch.is_at_rest()).collect();
        let rank = |(piece, is_at_rest): (&Piece, &bool)| piece.patch.rank().filter(|_| !is_at_rest);
        let ranks: Vec<_> = pieces.all.iter().zip(&is_at_rest).map(rank).collect();
        let own = &ranks[..pieces.sizes.len()];
        let mut votes: Vec<_> = own.iter().map(|rank| rank.map(|_| Vote::Costs(Vec::new()))).collect();
        for [piece, other] in self.meetings(pieces) {
            match (ranks[piece], ranks[other]) {
                _ if is_at_rest[other] || pieces.all[other].label == pieces.all[piece].label => {}
                (Some(own), Some(other)) if other < own => votes[piece] = Some(Vote::Wait),
                (_, None) if votes[piece] != Some(Vote::Wait) => votes[piece] = None,
                _ => {}
            }
        }
        let choices = |(piece, vote): (&Piece, &Option<Vote>)| match vote {
            Some(Vote::Costs(_)) => piece.patch.choices().into_iter().map(|label| (label, 0)).collect(),
            _ => Vec::new(),
        };
        let mut offers: Vec<Vec<(Label, i128)>> = pieces.all.iter().zip(&votes).map(choices).collect();
        self.add_costs(pieces, &mut offers)?;
        for ((piece, mut vote), offers) in pieces.all.iter_mut().zip(votes).zip(offers) {
            if let Some(Vote::Costs(costs)) = &mut vote {
                costs.extend(offers.into_iter().map(|(_, cost)| cost));
            }
            if let Some(part) = piece.part() {
                part.vote = vote;
            }
        }
        Ok(())
    }

    /// Finds what it costs each of its pieces to take each of some labels, while all other patches keep theirs.
    fn add_costs(&self, pieces: &Pieces, offers: &mut [Vec<(Label, i128)>]) -> Result<(), Vec<Label>> {
        let mut unpriced = Vec::new();
        if self.state.prices.is_empty() && offers.iter().any(|it| !it.is_empty()) {
            return Err(unpriced);
        }
        for ((fragment, prices), &piece) in self.state.fragments.iter().zip(&self.state.prices).zip(&pieces.of) {
            let mut price = |label: Label| match prices.binary_search_by_key(&label, |it| it.0).map(|at| prices[at].1) {
                Ok(NO_PRICE) => RULED_OUT,
                Ok(price) => price as i128,
                Err(_) => {
                    unpriced.push(label);
                    0
                }
            };
            offers[piece as usize].iter_mut().for_each(|(label, cost)| *cost += price(*label) - price(fragment.label));
        }
        let cost_of = contact_costs(self.grid);
        for contact in &self.state.contacts {
            let ends = contact.ends.map(|end| pieces.of[end as usize] as usize);
            let old = ends.map(|piece| pieces.all[piece].label);
            for (end, &piece) in ends.iter().enumerate() {
                for (label, cost) in offers.get_mut(piece).into_iter().flatten() {
                    *cost += cost_of_move(&cost_of, contact, old, end, *label);
                }
            }
        }
        if unpriced.is_empty() { Ok(()) } else { Err(sorted(unpriced)) }
    }

    /// Notes which fragments are settled, and tells the neighbours what is known.
    fn post(&mut self, pieces: &Pieces) {
        let State { fragments, contacts, prices, rims, pass, .. } = &mut self.state;
        for (fragment, &piece) in fragments.iter_mut().zip(&pieces.of) {
            fragment.is_settled = pieces.all[piece as usize].patch == Patch::Settled;
        }
        contacts.retain(|contact| {
            contact.ends.iter().any(|&end| fragments.get(end as usize).is_some_and(|it| !it.is_settled))
        });
        prices.iter_mut().zip(&*fragments).filter(|(_, it)| it.is_settled).for_each(|(prices, _)| prices.clear());
        for (seam, rim) in self.seams.iter_mut().zip(rims) {
            let of_run: Vec<_> = rim.iter().map(|&fragment| pieces.of[fragment as usize]).collect();
            let listed = sorted(of_run.clone());
            seam.own.post(Bulletin {
                pass: *pass,
                pieces: listed.iter().map(|&piece| pieces.all[piece as usize].clone()).collect(),
                of_run: of_run.iter().map(|piece| listed.partition_point(|other| other < piece) as u32).collect(),
            });
        }
    }

    /// Ends the pass if each of its patches has a verdict, and says whether it did.
    fn relabel(&mut self, pieces: &mut Pieces) -> bool {
        let old = Vec::from_iter(pieces.all.iter().map(|piece| piece.label));
        let own = &mut pieces.all[..pieces.sizes.len()];
        let verdict = |piece: &Piece| piece.patch.verdict(|a, b| self.job.are_kept_apart(a, b));
        let Some(verdicts) = own.iter().map(verdict).collect::<Option<Vec<_>>>() else { return false };
        self.state.dead_ends.clear();
        for (piece, verdict) in own.iter_mut().zip(verdicts) {
            if let Verdict::Stuck = verdict {
                self.state.dead_ends.extend(piece.patch.situation().map(|situation| (piece.id, situation)));
            }
            if let Verdict::Join(choice) = verdict {
                let Some(Part { vote: Some(Vote::Costs(costs)), .. }) = piece.part() else {
                    unreachable!("all have voted")
                };
                self.state.losses[INSIDE] += costs[choice];
                piece.label = piece.patch.choices()[choice];
            }
        }
        self.state.fragments.iter_mut().zip(&pieces.of).for_each(|(it, &piece)| it.label = own[piece as usize].label);
        self.charge_seams(pieces, &old);
        self.state.pass += 1;
        true
    }

    /// Moves to each seam its part of what a pass has cost, since an update may solve only one of its tiles again.
    fn charge_seams(&mut self, pieces: &Pieces, old: &[Label]) {
        let (State { fragments, contacts, losses, .. }, cost_of) = (&mut self.state, contact_costs(self.grid));
        let sides = Vec::from_iter(self.seams.iter().flat_map(|it| std::iter::repeat_n(it.side, it.other.runs.len())));
        for contact in contacts.iter() {
            let Some(far) = contact.ends.iter().position(|&end| end as usize >= fragments.len()) else { continue };
            let (ends, near) = (contact.ends.map(|end| pieces.of[end as usize] as usize), 1 - far);
            let cost = cost_of_move(&cost_of, contact, ends.map(|it| old[it]), near, pieces.all[ends[near]].label);
            losses[sides[contact.ends[far] as usize - fragments.len()] as usize] += cost;
            losses[INSIDE] -= cost;
        }
    }
}

/// What a contact adds if the patch at one `end` takes a label. An edge within a patch is counted at its first end.
fn cost_of_move(
    cost_of: impl Fn(&Contact, [Label; 2]) -> i128,
    contact: &Contact,
    old: [Label; 2],
    end: usize,
    label: Label,
) -> i128 {
    let new = old.map(|it| if it == old[end] { label } else { it });
    if end == 1 && old[0] == old[1] { 0 } else { cost_of(contact, new) - cost_of(contact, old) }
}
