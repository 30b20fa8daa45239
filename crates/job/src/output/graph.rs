//! The labels or the marginals of a region graph.

use seamline_io::{Finished, GraphLabelFile, GraphMarginalFile, OutputError};
use seamline_model::TileId;
use seamline_model::graph::{Header, decode_labels, decode_marginals};
use serde_json::Value;

use super::{Claimed, Destination, Sink, garbled};

struct GraphSink {
    to: Destination,
    header: Header,
    file: File,
}

enum File {
    Labels(GraphLabelFile),
    Marginals(GraphMarginalFile),
}

pub(super) fn claim_labels(to: &Destination, header: &Header) -> Claimed {
    let file = File::Labels(GraphLabelFile::create(&to.path, header)?);
    Ok(Box::new(GraphSink { to: to.clone(), header: header.clone(), file }))
}

pub(super) fn claim_marginals(to: &Destination, header: &Header) -> Claimed {
    let file = File::Marginals(GraphMarginalFile::create(&to.path, header)?);
    Ok(Box::new(GraphSink { to: to.clone(), header: header.clone(), file }))
}

impl Sink for GraphSink {
    fn tiles(&self) -> Vec<TileId> {
        (0..self.header.tiles).map(TileId).collect()
    }

    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError> {
        let garbled = || garbled(&self.to.path, tile);
        match &mut self.file {
            File::Labels(file) => file.write(&decode_labels(&self.header, output).ok_or_else(garbled)?),
            File::Marginals(file) => file.write(&decode_marginals(&self.header, output).ok_or_else(garbled)?),
        }
    }

    fn finish(self: Box<Self>, _: &Value) -> Result<(Finished, String), OutputError> {
        let finished = match self.file {
            File::Labels(file) => file.finish()?,
            File::Marginals(file) => file.finish()?,
        };
        Ok((finished, self.to.path.display().to_string()))
    }
}
