//! What the palette of a raster of codes says they are, and whether another raster or a legend agrees.

use std::collections::BTreeMap;

/// The code of each colour that only one code has. Unused entries of a palette are mostly alike, and so say nothing.
#[derive(Default)]
pub(crate) struct ClassColours(BTreeMap<[u8; 3], u16>);

impl FromIterator<(u16, [u8; 3])> for ClassColours {
    fn from_iter<I: IntoIterator<Item = (u16, [u8; 3])>>(entries: I) -> ClassColours {
        let mut codes = BTreeMap::new();
        for (code, colour) in entries {
            codes.entry(colour).and_modify(|only| *only = None).or_insert(Some(code));
        }
        ClassColours(codes.into_iter().filter_map(|(colour, only)| Some((colour, only?))).collect())
    }
}

impl ClassColours {
    /// Those of a palette, for the codes that `count`. A grey that only shows its own code stands for no class.
    pub fn of_palette(palette: &[[u8; 3]], count: impl Fn(u16) -> bool) -> ClassColours {
        let mut colours = ClassColours::from_iter((0..=u16::MAX).zip(palette.iter().copied()));
        colours.0.retain(|colour, &mut code| count(code) && colour.map(u16::from) != [code; 3]);
        colours
    }

    /// Takes in those of another raster, or says which colour has another code there.
    pub fn join(&mut self, other: &ClassColours) -> Result<(), String> {
        for (&colour, &code) in &other.0 {
            let (known, [red, green, blue]) = (*self.0.entry(colour).or_insert(code), colour);
            if known != code {
                return Err(format!(
                    "its palette gives the colour #{red:02x}{green:02x}{blue:02x} to the code {code}, and the legend or \
                     another scene gives it to {known}"
                ));
            }
        }
        Ok(())
    }
}
