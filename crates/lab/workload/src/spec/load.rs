//! From a file's text and the command line to a [`Spec`].

use toml::{Table, Value};

use super::Spec;

/// Why a workload cannot be played.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpecError {
    /// It is not TOML, or a key is unknown, missing or of the wrong type.
    #[error("{0}; see workloads/FORMAT.md")]
    Syntax(String),
    /// A value is impossible.
    #[error("`{key}` must be {wanted}")]
    Value {
        /// The key, with its tables.
        key: String,
        /// What would do.
        wanted: String,
    },
    /// A `--set` is malformed or leads nowhere.
    #[error("cannot --set `{0}`; write KEY=VALUE, such as fleet.hosts=100 or event.0.vms=50")]
    Set(String),
}

impl SpecError {
    pub(crate) fn value(key: impl Into<String>, wanted: impl Into<String>) -> Self {
        Self::Value { key: key.into(), wanted: wanted.into() }
    }

    fn syntax(error: impl ToString) -> Self {
        Self::Syntax(error.to_string().split_whitespace().collect::<Vec<_>>().join(" "))
    }
}

impl Spec {
    /// Reads a workload file, scales it, and then applies each `KEY=VALUE` of `sets`.
    pub fn load(text: &str, scale: f64, sets: &[String]) -> Result<Self, SpecError> {
        let table = text.parse::<Table>().map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            let line = before.matches('\n').count() + 1;
            SpecError::syntax(format!("line {line}: {}", error.message()))
        })?;
        let mut spec = Self::from_table(table)?;
        if !(scale.is_finite() && scale > 0.0) {
            return Err(SpecError::value("--scale", "above 0"));
        }
        spec.scale(scale);
        let mut table = spec.to_table()?;
        for set in sets {
            apply(&mut table, set).ok_or_else(|| SpecError::Set(set.clone()))?;
        }
        let spec = Self::from_table(table)?;
        spec.check()?;
        Ok(spec)
    }

    /// Serde's errors name no key inside a table that is tagged by one of its own keys. So each
    /// event's keys are first moved into a table that is named for its kind.
    fn from_table(mut table: Table) -> Result<Self, SpecError> {
        for (index, event) in events(&mut table).enumerate() {
            let Some(Value::String(kind)) = event.remove("kind") else {
                return Err(SpecError::value(format!("event.{index}.kind"), "given, as a string"));
            };
            *event = Table::from_iter([(kind, Value::Table(std::mem::take(event)))]);
        }
        table.try_into().map_err(SpecError::syntax)
    }

    fn to_table(&self) -> Result<Table, SpecError> {
        let mut table = Table::try_from(self).map_err(SpecError::syntax)?;
        for event in events(&mut table) {
            if let Some((kind, Value::Table(keys))) = std::mem::take(event).into_iter().next() {
                *event = keys;
                event.insert("kind".into(), kind.into());
            }
        }
        Ok(table)
    }
}

fn events(table: &mut Table) -> impl Iterator<Item = &mut Table> {
    let list = table.get_mut("event").and_then(Value::as_array_mut);
    list.into_iter().flatten().filter_map(Value::as_table_mut)
}

/// Sets one dotted key. A value that is not TOML is a string, so `packed` needs no quotes.
fn apply(table: &mut Table, set: &str) -> Option<()> {
    let (key, text) = set.split_once('=')?;
    let mut steps = key.trim().split(['.', '[', ']']).filter(|step| !step.is_empty());
    let mut place = table.entry(steps.next()?).or_insert_with(|| Table::new().into());
    for step in steps {
        place = match place {
            Value::Table(table) => table.entry(step).or_insert_with(|| Table::new().into()),
            Value::Array(list) => list.get_mut(step.parse::<usize>().ok()?)?,
            _ => return None,
        };
    }
    *place = text.trim().parse().unwrap_or_else(|_| text.trim().into());
    Some(())
}
