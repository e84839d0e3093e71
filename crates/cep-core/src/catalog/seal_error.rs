//! The error of a seal, which lists many problems so that one run reveals them all.

use std::fmt;

use cep_messages::catalog::SealOptions;

/// The limit of the problems that one error describes.
const MAX_REPORTED_PROBLEM_COUNT: usize = 20;

/// The reasons why a version cannot be sealed.
#[derive(Debug, Default, PartialEq, Eq, thiserror::Error)]
pub struct SealError {
    problems: Vec<String>,
    omitted_count: usize,
}

impl SealError {
    /// Returns all values, or an error with all problems.
    pub fn collect_results<T>(results: Vec<Result<T, String>>) -> Result<Vec<T>, Self> {
        let mut error = Self::default();
        let values = results.into_iter();
        let values =
            values.filter_map(|result| result.map_err(|text| error.add_problem(text)).ok());
        let values = values.collect();
        error.into_result().map(|()| values)
    }

    /// Compares the totals of a version with those that `options` expects.
    pub fn check_totals(
        file_count: u64,
        byte_count: u64,
        options: SealOptions,
    ) -> Result<(), Self> {
        let mut error = Self::default();
        for (unit, actual, expected) in [
            ("files", file_count, options.expected_file_count),
            ("bytes", byte_count, options.expected_byte_count),
        ] {
            if let Some(expected) = expected.filter(|&expected| expected != actual) {
                error.add_problem(format_args!("it has {actual} {unit}, expected {expected}"));
            }
        }
        error.into_result()
    }

    pub fn from_problem(problem: impl fmt::Display) -> Self {
        Self {
            problems: vec![problem.to_string()],
            omitted_count: 0,
        }
    }

    pub fn add_problem(&mut self, problem: impl fmt::Display) {
        if self.problems.len() < MAX_REPORTED_PROBLEM_COUNT {
            self.problems.push(problem.to_string());
        } else {
            self.omitted_count += 1;
        }
    }

    pub fn into_result(self) -> Result<(), Self> {
        if self.problems.is_empty() {
            Ok(())
        } else {
            Err(self)
        }
    }
}

impl fmt::Display for SealError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.problems.join("; "))?;
        match self.omitted_count {
            0 => Ok(()),
            count => write!(formatter, "; and {count} more problems"),
        }
    }
}
