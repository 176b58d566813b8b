//! One worker may be overloaded while the others are idle, so each is judged by itself.

use smallvec::SmallVec;

/// A value for each worker that has needed one. An agent with one worker takes no allocation.
#[derive(Debug, Default)]
pub struct PerWorker<T>(SmallVec<[T; 1]>);

impl<T: Default> PerWorker<T> {
    #[inline]
    pub fn get(&self, worker: u8) -> Option<&T> {
        self.0.get(usize::from(worker))
    }

    #[inline(always)]
    pub fn of(&mut self, worker: u8) -> &mut T {
        let index = usize::from(worker);
        if self.0.len() <= index {
            self.grow(index + 1);
        }
        &mut self.0[index]
    }

    #[cold]
    fn grow(&mut self, workers: usize) {
        self.0.resize_with(workers, T::default);
    }

    pub fn workers(&self) -> impl Iterator<Item = u8> + use<T> {
        0..self.0.len() as u8
    }
}
