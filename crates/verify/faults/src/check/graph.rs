//! Finds a cycle among points that must each come before certain others.

use std::collections::{HashMap, VecDeque};

type Label = Option<&'static str>;

pub struct Graph {
    links: Vec<Vec<(usize, Label)>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Visit {
    Never,
    Underway,
    Done,
}

impl Graph {
    pub fn new(points: usize) -> Graph {
        Graph { links: vec![Vec::new(); points] }
    }

    /// A link without a label is scaffolding, and is left out of the cycle that is reported.
    pub fn link(&mut self, from: usize, to: usize, label: Label) {
        self.links[from].push((to, label));
    }

    /// Each labelled link of one short cycle, with the point that it leaves.
    pub fn find_cycle(&self) -> Option<Vec<(usize, &'static str)>> {
        // The first cycle found may wander through the whole history. A shorter one through any point of it is
        // easier to read.
        let mut cycle = self.shortest_cycle_through(self.point_on_a_cycle()?);
        for (point, _) in cycle.clone().into_iter().take(64) {
            cycle = std::cmp::min_by_key(cycle, self.shortest_cycle_through(point), Vec::len);
        }
        Some(cycle)
    }

    fn point_on_a_cycle(&self) -> Option<usize> {
        let mut visits = vec![Visit::Never; self.links.len()];
        for root in 0..self.links.len() {
            if visits[root] != Visit::Never {
                continue;
            }
            let mut path = vec![(root, self.links[root].iter())];
            while let Some((point, links)) = path.last_mut() {
                visits[*point] = Visit::Underway;
                match links.next() {
                    Some(&(next, _)) if visits[next] == Visit::Underway => return Some(next),
                    Some(&(next, _)) if visits[next] == Visit::Never => {
                        path.push((next, self.links[next].iter()))
                    }
                    Some(_) => {}
                    None => {
                        visits[*point] = Visit::Done;
                        path.pop();
                    }
                }
            }
        }
        None
    }

    /// Breadth first, with scaffolding free of charge.
    fn shortest_cycle_through(&self, start: usize) -> Vec<(usize, &'static str)> {
        let mut reached_by = HashMap::<usize, (usize, Label)>::new();
        let mut queue: VecDeque<_> =
            self.links[start].iter().map(|&(next, label)| (start, next, label)).collect();
        while !reached_by.contains_key(&start) {
            let (from, point, label) = queue.pop_front().expect("the start is on a cycle");
            if reached_by.contains_key(&point) {
                continue;
            }
            reached_by.insert(point, (from, label));
            for &(next, label) in &self.links[point] {
                match label {
                    Some(_) => queue.push_back((point, next, label)),
                    None => queue.push_front((point, next, label)),
                }
            }
        }
        let back = |&(point, _): &(usize, Label)| (point != start).then(|| reached_by[&point]);
        let backwards = std::iter::successors(Some(reached_by[&start]), back);
        let mut cycle: Vec<_> = backwards.filter_map(|(point, label)| Some((point, label?))).collect();
        cycle.reverse();
        cycle
    }
}
