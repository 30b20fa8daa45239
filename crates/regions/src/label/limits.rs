//! What a tile may keep and send, and so what the job needs. All of it follows from the model and the config.

use std::collections::BTreeMap;

use seamline_model::graph::{Header, OUTPUT_BYTES_PER_VARIABLE};
use seamline_model::{Needs, TileId};

use super::palette;
use crate::cycles::{self, CYCLES_PER_VARIABLE};
use crate::projection::entries;
use crate::ties::{TABULATED_MAX, Ties};
use crate::vectors::LANE_BYTES;
use crate::whole::Whole;

/// What all tiles together may keep between rounds. If that is too little for the worst data, a tile keeps its messages
/// when they take no more than ordinary ones do, and on a still larger graph never.
const STATE_BYTES_MAX: u64 = 256 << 20;
const ORDINARY_LINK_BYTES: u64 = 48;
/// What all borders together may hold. On a graph where that is too little, offers have fewer lanes, down to these.
const BORDER_BYTES_MAX: u64 = 4 << 30;
const LANES_MIN: u64 = 16;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub needs: Needs,
    /// Whether every tile can keep its messages, which annealing and tightening rest on.
    pub keeps_all: bool,
    pub lanes_max: usize,
}

impl Limits {
    pub fn new(header: &Header, tightens: bool, whole: Option<&Whole>, ties: &BTreeMap<TileId, Ties>) -> Limits {
        let (piece, tiles, labels) = (header.largest, u64::from(header.tiles), u64::from(header.labels_max));
        // A spoke has a second port, at its centre.
        let centres = (piece.links - 2 * piece.regions.min(piece.links / 2)).saturating_mul(3).min(piece.links);
        let tied = match whole {
            Some(_) => ties.values().map(tied_lanes).max().unwrap_or(0),
            None if tightens => {
                (piece.links + 5 * CYCLES_PER_VARIABLE as u64 * piece.own) * labels.pow(2).min(TABULATED_MAX)
            }
            None => 0,
        };
        let ends = piece.links + 2 * centres + piece.own + piece.ghosts;
        let is_all_pruned = piece.entries == 0 && !tightens;
        let unpruned = 2 * piece.link_labels + piece.labels + 2 * centres * (labels + 1) + tied;
        let lanes = if is_all_pruned { unpruned.min(palette::lanes_max(ends)) } else { unpruned };
        let scouted = whole.map_or(0, |whole| whole.piece.extent().bytes());
        let state_bytes = 2 * LANE_BYTES * lanes + 5 * header.variables * u64::from(whole.is_some()) + 1024;

        let keeps_all = whole.is_some() || state_bytes <= STATE_BYTES_MAX / tiles;

        let ordinary_state =
            Some(ORDINARY_LINK_BYTES * piece.links).filter(|&bytes| bytes <= STATE_BYTES_MAX / tiles).unwrap_or(0);

        let lanes_max = (BORDER_BYTES_MAX / (LANE_BYTES * tiles * piece.cut_links.max(1))).max(LANES_MIN);
        let offered = piece.cut_link_labels.min(piece.cut_links * lanes_max) + if whole.is_some() { tied } else { 0 };
        let advice = if whole.is_some() { 5 * (header.variables + piece.own) + 16 * tiles } else { 0 };
        let border_bytes = LANE_BYTES * offered + 32 * piece.cut_links + advice + 1024;

        let cycles =
            if tightens { 2 * cycles::TOTAL_ENTRIES_MAX + 2 * TABULATED_MAX * piece.regions.min(1 << 10) } else { 0 };
        let tables = piece.entries + 3 * piece.table_max + cycles;
        let workspace = piece.bytes()
            + 8 * tables
            + if keeps_all { 64 } else { 20 } * lanes
            + 200 * piece.links
            + 4 * border_bytes
            + 3 * scouted;
        let needs = Needs {
            workspace_bytes: workspace + (16 << 20),
            state_bytes: if keeps_all { state_bytes } else { ordinary_state },
            border_bytes,
            output_bytes: OUTPUT_BYTES_PER_VARIABLE * piece.own + 16 * piece.cut_links + 9 * piece.cut_rows + 1024,
            tile_micros: if keeps_all { 10 * (piece.links + piece.entries / 50) } else { 6 * piece.links },
            ..Needs::default()
        };
        Limits { needs, keeps_all, lanes_max: lanes_max.min(1 << 30) as usize }
    }
}

/// The lanes of a tile's joints, at each of their ports and links.
fn tied_lanes(ties: &Ties) -> u64 {
    let lanes = |joint: usize| entries(ties.joints[joint].sizes.iter().copied());
    let ends = ties
        .joints
        .iter()
        .enumerate()
        .map(|(i, joint)| lanes(i) * (2 + joint.regions.len() + joint.copies.len()) as u64);
    ends.sum::<u64>() + ties.cycles.iter().flat_map(|cycle| &cycle.sides).map(|&(joint, _)| lanes(joint)).sum::<u64>()
}
