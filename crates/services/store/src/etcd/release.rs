//! Which releases of etcd are fit to use.

/// The first patch of each 3.x line with no known bug that loses or misorders watch events or
/// serves a stale read. The last such fix was for etcd's issue 20418.
const FIRST_GOOD_PATCH: [(u32, u32); 3] = [(4, 42), (5, 28), (6, 9)];

/// The first line that never had those bugs.
const FIRST_GOOD_MINOR: u32 = 7;

pub(crate) fn check_release(version: &str) -> Result<(), String> {
    let mut numbers = version.split(['.', '-', '+']).map(|part| part.parse::<u32>().ok());
    let good = match [(); 3].map(|()| numbers.next().flatten()) {
        [Some(3), Some(minor), Some(patch)] => {
            minor >= FIRST_GOOD_MINOR
                || FIRST_GOOD_PATCH.iter().any(|&(line, first)| minor == line && patch >= first)
        }
        [Some(major), ..] => major > 3,
        _ => false,
    };
    good.then_some(()).ok_or_else(|| {
        format!(
            "etcd {version} has known bugs that lose watch events or serve stale reads; \
             upgrade it to 3.7, or at least to 3.6.9, 3.5.28 or 3.4.42"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_with_known_bugs_are_refused() {
        for good in ["3.7.0", "3.7.5", "3.6.9", "3.5.28", "3.4.45", "4.0.0"] {
            assert_eq!(check_release(good), Ok(()));
        }
        for bad in ["3.6.8", "3.5.1", "3.4.23", "3.3.99", "2.3.8", "", "three"] {
            assert!(check_release(bad).is_err(), "{bad}");
        }
    }
}
