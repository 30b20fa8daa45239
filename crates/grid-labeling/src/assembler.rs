//! Makes a map's [proof](crate::proof) from its tiles' outputs. It needs nothing of the model.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Side, TileId};

use crate::proof::{Edges, Fingerprint, Merged, SeamProof, Section, Statement, TileProof};
use crate::{LabelConfig, Labeling, output};

/// Seams are proved once their ends fill so many bytes, which is enough work to start threads for.
const BATCH_BYTES: usize = 1 << 19;

/// Does some work on the ends of each of some seams, perhaps on several threads, and gives the results in order.
type Driver = fn(&[[Bytes; 2]], &(dyn Fn(&[Bytes; 2]) -> SeamProof + Sync)) -> Vec<SeamProof>;

/// A seam's first tile, and its place there.
type SeamId = (TileId, usize);

/// Evaluates the seams of one job. It is cheap to clone.
#[derive(Clone)]
pub struct SeamProver {
    labeling: Arc<Labeling>,
    fingerprint: Fingerprint,
}

/// Takes outputs in any order. A seam is proved once both its tiles have come.
pub struct ProofAssembler {
    prover: SeamProver,
    tiles: BTreeMap<TileId, TileProof>,
    /// The ends that wait for the other one.
    waiting: BTreeMap<SeamId, Bytes>,
    /// The seams that have both ends and no proof yet, and the size of those ends.
    batch: Vec<(SeamId, [Bytes; 2])>,
    batch_bytes: usize,
    driver: Driver,
}

impl SeamProver {
    /// From the output of the job's first tile. `None` if that says nothing for a proof.
    pub fn of_first_output(output: &[u8], config: LabelConfig) -> Option<SeamProver> {
        SeamProver::new(&output::statement(output)?.edges, config)
    }

    /// From the grid's encoded [`Edges`].
    pub fn new(edges: &[u8], config: LabelConfig) -> Option<SeamProver> {
        let edges = Edges::decode(edges)?;
        let fingerprint = edges.fingerprint();
        Some(SeamProver { labeling: Labeling::new(Arc::new(edges), config).ok()?.into(), fingerprint })
    }
}

impl ProofAssembler {
    /// Starts from these proofs. In an update they include those above and to the left of every tile that will come.
    pub fn new(prover: SeamProver, tiles: BTreeMap<TileId, TileProof>) -> ProofAssembler {
        ProofAssembler {
            prover,
            tiles,
            waiting: BTreeMap::new(),
            batch: Vec::new(),
            batch_bytes: 0,
            driver: |seams, work| seams.iter().map(work).collect(),
        }
    }

    /// The same, with another way through each batch of seams.
    pub fn driven_by(self, driver: Driver) -> ProofAssembler {
        ProofAssembler { driver, ..self }
    }

    /// Takes the output of a tile in which so many `pixels` have data. `None` if it says nothing for a proof.
    pub fn add(&mut self, tile: TileId, output: &[u8], pixels: u32) -> Option<()> {
        let Statement { tile: proof, mut ends, mut held, .. } = output::statement(output)?;
        let entry = self.tiles.entry(tile).or_default();
        *entry = TileProof { pixels, seams: std::mem::take(&mut entry.seams), ..proof };
        for (side, other) in self.prover.labeling.tiling().neighbours(tile) {
            let key @ (first, place) = (if side.is_first() { tile } else { other }, seam_number(side));
            let own = std::mem::take(&mut ends[side as usize]);
            let seam = match self.waiting.remove(&key) {
                _ if own.is_empty() => None,
                Some(other) => {
                    self.add_seam(key, if side.is_first() { [own, other] } else { [other, own] });
                    continue;
                }
                // The tile beyond a held seam may have woken after this one's last visit.
                None => {
                    self.waiting.insert(key, own);
                    held[side as usize].take()
                }
            };
            self.tiles.entry(first).or_default().seams[place] = seam;
        }
        Some(())
    }

    /// Notes what has become of a tile's labels since they were proved.
    pub fn add_merged(&mut self, tile: TileId, merged: Merged) {
        self.tiles.entry(tile).or_default().merged = merged;
    }

    /// Takes that of a tile which only completes the seams of those that have come.
    pub fn add_neighbour(&mut self, tile: TileId, output: &[u8]) -> Option<()> {
        let Statement { ends, .. } = output::statement(output)?;
        for (side, other) in self.prover.labeling.tiling().neighbours(tile).filter(|(side, _)| !side.is_first()) {
            if let Some(first) = self.waiting.remove(&(other, seam_number(side))) {
                self.add_seam((other, seam_number(side)), [first, ends[side as usize].clone()]);
            }
        }
        Some(())
    }

    fn add_seam(&mut self, seam: SeamId, ends: [Bytes; 2]) {
        self.batch_bytes += ends[0].len() + ends[1].len();
        self.batch.push((seam, ends));
        if self.batch_bytes >= BATCH_BYTES {
            self.prove_batch();
        }
    }

    fn prove_batch(&mut self) {
        let (seams, ends): (Vec<_>, Vec<_>) = self.batch.drain(..).unzip();
        let proofs =
            (self.driver)(&ends, &|[first, second]| self.prover.labeling.solver.seam_proof([first, second], None));
        self.batch_bytes = 0;
        for ((first, place), proof) in seams.into_iter().zip(proofs) {
            self.tiles.entry(first).or_default().seams[place] = Some(proof);
        }
    }

    /// Takes out the proofs of some tiles.
    pub fn section(&mut self, tiles: impl Iterator<Item = TileId>) -> Section {
        self.prove_batch();
        let tiles = tiles.filter_map(|tile| self.tiles.remove_entry(&tile)).filter(|it| it.1 != TileProof::default());
        Section { fingerprint: self.prover.fingerprint, tiles: tiles.collect() }
    }
}

/// The place in [`TileProof::seams`] that a seam on this side has at its first tile.
pub(crate) fn seam_number(side: Side) -> usize {
    usize::from(!side.is_upright())
}
