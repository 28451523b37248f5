//! The matrices that make up one version of a table.

use std::fmt;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

/// Operators see which matrix a query reads, so all of a table's records are in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MatrixId {
    Records,
    /// The search index.
    Index,
}

/// One value for each matrix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerMatrix<T> {
    pub records: T,
    pub index: T,
}

impl MatrixId {
    pub const ALL: [Self; 2] = [Self::Records, Self::Index];
}

impl fmt::Display for MatrixId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(PerMatrix { records: "records", index: "index" }[*self])
    }
}

impl<T> PerMatrix<T> {
    pub fn from_fn(mut create: impl FnMut(MatrixId) -> T) -> Self {
        Self { records: create(MatrixId::Records), index: create(MatrixId::Index) }
    }

    pub fn try_from_fn<E>(mut create: impl FnMut(MatrixId) -> Result<T, E>) -> Result<Self, E> {
        Ok(Self { records: create(MatrixId::Records)?, index: create(MatrixId::Index)? })
    }

    pub fn map<U>(self, mut convert: impl FnMut(T) -> U) -> PerMatrix<U> {
        PerMatrix { records: convert(self.records), index: convert(self.index) }
    }

    pub fn try_map<U, E>(self, mut convert: impl FnMut(MatrixId, T) -> Result<U, E>) -> Result<PerMatrix<U>, E> {
        Ok(PerMatrix {
            records: convert(MatrixId::Records, self.records)?,
            index: convert(MatrixId::Index, self.index)?,
        })
    }

    pub fn each_ref(&self) -> PerMatrix<&T> {
        PerMatrix::from_fn(|matrix| &self[matrix])
    }

    pub fn iter(&self) -> impl Iterator<Item = (MatrixId, &T)> + Clone {
        MatrixId::ALL.into_iter().map(|matrix| (matrix, &self[matrix]))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> + Clone {
        [&self.records, &self.index].into_iter()
    }
}

impl<T> Index<MatrixId> for PerMatrix<T> {
    type Output = T;

    fn index(&self, matrix: MatrixId) -> &T {
        match matrix {
            MatrixId::Records => &self.records,
            MatrixId::Index => &self.index,
        }
    }
}

impl<T> IndexMut<MatrixId> for PerMatrix<T> {
    fn index_mut(&mut self, matrix: MatrixId) -> &mut T {
        match matrix {
            MatrixId::Records => &mut self.records,
            MatrixId::Index => &mut self.index,
        }
    }
}
