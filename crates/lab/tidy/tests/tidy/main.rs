//! Rules about the repository as a whole, which no one crate can check.

#![cfg(test)]

mod datapath;
mod documents;
mod fixtures;
mod formats;
mod layering;
mod names;
mod proto;
mod tree;
