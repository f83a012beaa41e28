//! How many of a balancer's connections a gateway should have, from what HAProxy says in its checks.

/// A gateway keeps up to this multiple of its share, so that a small change of weights closes nothing.
const TOLERANCE: f64 = 1.125;

/// The header that `http-check send-state` adds. Each pair is this gateway's figure and that of all gateways.
#[derive(Clone, Copy)]
pub struct ServerState {
    is_down: bool,
    weight: (u32, u32),
    connections: (u32, u32),
}

impl ServerState {
    pub const HEADER: &str = "x-haproxy-server-state";

    /// Reads a value such as `UP 2/3; name=…; weight=1/4; scur=13/52; qcur=0`.
    pub fn from_header(value: &str) -> Option<ServerState> {
        let pair = |name| {
            let field = value.split(';').find_map(|field| field.trim().strip_prefix(name))?;
            let (own, total) = field.split_once('/')?;
            Some((own.parse().ok()?, total.parse().ok()?))
        };
        let is_down = ["DOWN", "NOLB"].iter().any(|state| value.trim_start().starts_with(state));
        Some(ServerState { is_down, weight: pair("weight=")?, connections: pair("scur=")? })
    }

    /// How many connections would be better off at other gateways.
    pub fn excess(self, is_ready: bool) -> usize {
        let ServerState { is_down, weight: (weight, total_weight), connections: (held, total) } = self;
        // After an outage the balancer finds the gateways ready one by one. The rest must not flood the first.
        let is_coming_back = is_down && is_ready;
        if total_weight == 0 || is_coming_back {
            return 0;
        }
        let weight = if is_down { 0 } else { weight };
        let share = f64::from(total) * f64::from(weight) / f64::from(total_weight);
        if f64::from(held) > (share * TOLERANCE).ceil() { held as usize - share.ceil() as usize } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_connections_with_a_better_place_to_go_are_in_excess() {
        for (story, state, is_ready, excess) in [
            ("even", "UP; weight=100/500; scur=200/1000", true, 0),
            ("a little uneven", "UP; weight=100/500; scur=220/1000", true, 0),
            ("starved", "UP; weight=0/400; scur=200/1000", true, 200),
            ("half starved", "UP 2/3; weight=50/450; scur=180/900", true, 80),
            ("another has recovered", "UP; weight=100/500; scur=250/1000", true, 50),
            ("the only connection", "UP; weight=100/500; scur=1/1", true, 0),
            ("cut off", "DOWN; weight=100/400; scur=200/1000", false, 200),
            ("draining", "NOLB; weight=100/400; scur=200/1000", false, 200),
            ("all are down", "DOWN; weight=100/0; scur=200/1000", false, 0),
            ("coming back", "DOWN 1/2; weight=100/100; scur=200/1000", true, 0),
        ] {
            let state = ServerState::from_header(state).unwrap();
            assert_eq!(state.excess(is_ready), excess, "{story}");
        }
        assert!(ServerState::from_header("UP; weight=0/4").is_none());
    }
}
