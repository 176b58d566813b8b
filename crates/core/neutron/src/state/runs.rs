//! The addresses in use, merged into runs, so that the lowest free one is found in one look-up.

use imbl::OrdMap;
use meshgate_model::Id;

/// Maps a subnet and the first number of a run to its last. Runs never touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Runs(OrdMap<(Id, u128), u128>);

impl Runs {
    /// The lowest unused number that is not below `from`.
    pub fn first_free(&self, subnet: Id, from: u128) -> Option<u128> {
        self.run_at(subnet, from).map_or(Some(from), |(_, last)| last.checked_add(1))
    }

    /// Marks a number as used.
    pub fn insert(&mut self, subnet: Id, number: u128) {
        if self.run_at(subnet, number).is_some() {
            return;
        }
        let before = number.checked_sub(1).and_then(|below| self.run_at(subnet, below));
        let after = number.checked_add(1).and_then(|above| self.0.remove(&(subnet, above)));
        let first = before.map_or(number, |(first, _)| first);
        self.0.insert((subnet, first), after.unwrap_or(number));
    }

    /// Marks a number as unused.
    pub fn remove(&mut self, subnet: Id, number: u128) {
        let Some((first, last)) = self.run_at(subnet, number) else { return };
        if first < number {
            self.0.insert((subnet, first), number - 1);
        } else {
            self.0.remove(&(subnet, first));
        }
        if number < last {
            self.0.insert((subnet, number + 1), last);
        }
    }

    fn run_at(&self, subnet: Id, number: u128) -> Option<(u128, u128)> {
        let (&(owner, first), &last) = self.0.get_prev(&(subnet, number))?;
        (owner == subnet && number <= last).then_some((first, last))
    }
}
