//! A throwaway model of one gateway thread and 100 ranges of three replicas on 15 machines. See ../starved-stores.md.
use std::collections::BinaryHeap; use std::cmp::Reverse;
#[derive(Clone,Copy,Default)] struct L{m:f64,d:f64}
impl L{fn to(&self)->f64{2.*self.m+(6.*self.d).max(1.)} fn ob(&mut self,s:f64){if self.m==0.{*self=L{m:s,d:s/4.};return} let s=s.min(2.*self.to()); self.d=(7.*self.d+(s-self.m).abs())/8.; self.m=(7.*self.m+s)/8.}}
#[derive(Clone,Copy,Default)] struct P{l:L,t:Option<(f64,bool)>,a:f64}
struct R(u64); impl R{fn u(&mut self)->f64{self.0^=self.0<<13;self.0^=self.0>>7;self.0^=self.0<<17;((self.0>>11) as f64+0.5)/(1u64<<53) as f64} fn e(&mut self,m:f64)->f64{-m*self.u().ln()}}
fn run(k:f64,typ:bool,stall:f64,share:f64,hedge:f64,sm:f64,mg:f64){let (mut mm,mut all,mut until)=([7.5f64;15],7.5f64,[0f64;15]);
 let mut r=R(88172645463325252); let n=60000;
 let free:Vec<Vec<f64>>=(0..16).map(|m|{let (s,sh)=if [0,4,8].contains(&m){(stall,share)}else{(4.,0.04)}; let mut v=vec![0.;n+2000]; let mut t=0.; while t<(n+1000) as f64{t+=r.e(s*(1.-sh)/sh); let e=t+r.e(s); for i in t as usize..(e as usize).min(n+2000){v[i]=e} t=e} v}).collect();
 let (mut ps,mut us,mut ty,mut ex)=(vec![P{a:-1e9,..P::default()};300],L::default(),L::default(),0.);
 let mut h=BinaryHeap::<Reverse<(u64,usize)>>::new(); let (mut lat,mut away,mut pr,mut pk,mut hs)=(vec![],0,0,0,0);
 for t in (0..n).step_by(2){let t=t as f64;
  while let Some(&Reverse((e,p)))=h.peek(){let e=e as f64/1e3; if e>t{break} h.pop(); if let Some((s,probe))=ps[p].t.take(){ps[p].l.ob(e-s); if !probe{let x=(e-s).min(4.*all); let m=p%15; all+=(x-all)/sm/4.; if until[m]<t{mm[m]+=(x-mm[m])/sm; if mm[m]>all*mg+0.2{until[m]=t+2000.; mm[m]=all}} us.ob(e-s); let l=ps[p].l; if ty.m==0.{ty=l} ty.m+=(l.m-ty.m)/8.; ty.d+=(l.d-ty.d)/8.}}}
  let wire:Vec<f64>=(0..15).map(|m|{let a=t+2.*r.u()+1.+r.e(0.6); let b=a.max(free[m][a as usize])+1.+r.e(1.2); b.max(free[m][b as usize])+1.+r.e(0.6)}).collect(); let mut used=[false;15];
  for _ in 0..12{let g=(r.u()*100.) as usize; let f=(r.u()*2.) as usize; let mut c=[3*g,3*g+1+f,3*g+2-f]; if until[3*g%15]>t{ if until[(3*g+1)%15]<=t{c=[3*g+1,3*g+2,3*g]}else if until[(3*g+2)%15]<=t{c=[3*g+2,3*g+1,3*g]}}
   let base=if typ{ty}else{us};
   let e=c.map(|p|{let p=ps[p]; if t-p.a>1e4{return base.m+k*base.d} let l=if p.l.m>0.{p.l}else{base}; let s=p.t.map_or(0.,|x|t-x.0); (if s>l.to(){s}else{l.m})+k*l.d});
   let b=e[0].min(e[1]).min(e[2]); let i=e.iter().position(|x|*x<=b*1.25+0.2).unwrap();
   let mut probe=c[..i].iter().copied().find(|p|t-ps[*p].a>=25.); if probe.is_none()&&t>=ex{ex=t+100.; probe=c.iter().copied().filter(|p|*p!=c[i]).min_by(|a,b|ps[*a].a.total_cmp(&ps[*b].a))}
   let done=|p:usize,r:&mut R|{let e=wire[p%15]+r.e(0.7); e.max(free[15][e as usize])};
   for (p,isp) in [(Some(c[i]),false),(probe,true)]{let Some(p)=p else{continue}; used[p%15]=true; let e=done(p,&mut r);
    if t-ps[p].a>1e4{ps[p]=P::default()} ps[p].a=t; if ps[p].t.is_none(){ps[p].t=Some((t,isp)); h.push(Reverse(((e*1e3) as u64,p)))}
    if isp{pr+=1}else{let w=if hedge>0.{(base.m+hedge*base.d).max(10.)}else{(us.to()/10.).ceil()*10.}; let mut l=e-t; if l>w{hs+=1; l=l.min(w+done(c[(i+1)%3],&mut r)-t)} lat.push(l); away+=(i>0) as u32}}}
  pk+=used.iter().filter(|x|**x).count()}
 lat.sort_by(f64::total_cmp); let m=lat.len() as f64;
 println!("k={k} sm={sm} mg={mg} mean {:.2} p95 {:.1} p99 {:.1} p99.9 {:.1} away {:.0}% probes {:.1}% hedges {:.2}% links {:.1}",lat.iter().sum::<f64>()/m,lat[(m*0.95) as usize],lat[(m*0.99) as usize],lat[(m*0.999) as usize],away as f64/m*100.,pr as f64/m*100.,hs as f64/m*100.,pk as f64/(n/2) as f64)}
fn main(){for (s,sh) in [(4.,0.04),(4.,0.3),(12.,0.3)]{println!("stall {s} share {sh}"); for (k,sm,mg) in [(0.,64.,9.),(1.,64.,9.),(0.,64.,1.25),(0.,128.,1.125),(0.,256.,1.125),(0.,256.,1.06)]{run(k,false,s,sh,0.,sm,mg)}}}
