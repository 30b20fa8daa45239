//! The numbers that stand for classes in a map.

use seamline_model::{Label, UNLABELED};

/// The code of each label. A map holds bytes, with 255 for no data, unless a class needs more room. Then it holds
/// 16-bit words, with [65,535](CodeTable::WIDE_NODATA) for no data.
///
/// ```
/// # use seamline_io::CodeTable;
/// assert_eq!(CodeTable::new(&[11, 42]).encode(&[1, 255]), [42, 255]);
/// assert_eq!(CodeTable::new(&[111, 523]).encode(&[1, 255]), [11, 2, 255, 255]);
/// ```
#[derive(Clone, Debug)]
pub struct CodeTable {
    codes: Vec<u16>,
    is_wide: bool,
}

impl CodeTable {
    /// No class may have this code.
    pub const WIDE_NODATA: u16 = u16::MAX;

    /// With the code of each class. Without any, each label is its own code.
    pub fn new(of_classes: &[u16]) -> CodeTable {
        let nodata = usize::from(UNLABELED);
        let is_wide = of_classes.iter().any(|&code| usize::from(code) >= nodata.max(of_classes.len()));
        let mut codes: Vec<u16> = (0..=Label::MAX.into()).collect();
        if is_wide {
            codes[nodata] = CodeTable::WIDE_NODATA;
        }
        for (code, &given) in codes.iter_mut().zip(of_classes) {
            *code = given;
        }
        CodeTable { codes, is_wide }
    }

    /// Whether a code takes two bytes.
    pub fn is_wide(&self) -> bool {
        self.is_wide
    }

    /// Whether each label is its own code.
    pub fn is_identity(&self) -> bool {
        self.codes.iter().copied().eq(0..=Label::MAX.into())
    }

    /// The code of a class, or that for no data.
    pub fn code(&self, label: Label) -> u16 {
        self.codes[usize::from(label)]
    }

    /// The inverse of [`CodeTable::encode`], for a map of so many classes. Any other code stands for no data.
    pub fn decode(&self, stored: Vec<u8>, classes: usize) -> Vec<Label> {
        if self.is_identity() {
            return stored;
        }
        let mut labels = vec![UNLABELED; 1 << if self.is_wide { 16 } else { 8 }];
        (0..=Label::MAX).take(classes).for_each(|label| labels[usize::from(self.code(label))] = label);
        match self.is_wide {
            true => stored.as_chunks().0.iter().map(|&code| labels[usize::from(u16::from_le_bytes(code))]).collect(),
            false => stored.into_iter().map(|code| labels[usize::from(code)]).collect(),
        }
    }

    /// The codes of some labels: a byte each, or two in little-endian order.
    pub fn encode(&self, labels: &[Label]) -> Vec<u8> {
        if self.is_wide {
            labels.iter().flat_map(|&label| self.code(label).to_le_bytes()).collect()
        } else if self.is_identity() {
            labels.to_vec()
        } else {
            labels.iter().map(|&label| self.code(label) as u8).collect()
        }
    }
}
