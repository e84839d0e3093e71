//! Demand index, first-copy flow and dispatcher.
