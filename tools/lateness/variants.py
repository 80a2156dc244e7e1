# The same for variants of the chosen rule.
import sys,glob,collections
def load(d):
    T=[]
    for f in glob.glob(d+'/*'):
        by=collections.defaultdict(list)
        for l in open(f):
            p=l.split()
            if len(p)==4: by[p[3]].append((int(p[0])/1e3,int(p[1])/1e3,int(p[2])))
        T+=by.values()
    return T
def q(x,ps=(.1,.5,.9,.99,1)):
    x=sorted(x); return ' '.join('%.1f'%x[min(int(p*len(x)),len(x)-1)] for p in ps) if x else '-'
def ev(T,mk):
    bad=0; waits=[]
    for t in T:
        p=mk(); lastn=0; since=None; first=None
        for n,l,b in t:
            if b and since is None: since=n-l; first=first or since
            if not b: since=None
            if b:
                w=min(442,70+p.allow(n-l))
                if n-l-since<850: w=max(w,130)
                bad+= l>w
                if n-lastn>100 and n-first>3000: waits.append(w); lastn=n
            p.add(n,l)
    return '%d med %3.0f >140 %4.1f%%'%(bad,sorted(waits)[len(waits)//2],100*sum(w>141 for w in waits)/len(waits))
class P:
    def __init__(s,k,hl,cap=999,ks=0,shl=1000): s.k,s.hl,s.cap,s.ks,s.shl=k,hl,cap,ks,shl; s.m=s.at=s.s=s.sat=0
    def cur(s,n): return s.m*.5**((n-s.at)/s.hl)
    def sum(s,n): return s.s*.5**((n-s.sat)/s.shl)
    def add(s,n,l):
        a=min(s.k*max(l-3,0),380)
        if a>s.cur(n): s.m,s.at=a,n
        s.s,s.sat=s.sum(n)+max(min(l,100)-3,0),n
    def allow(s,n): return min(s.cur(n),max(s.cap,s.ks*s.sum(n)))
ds=sys.argv[1:]
Ts=[load(d) for d in ds]; print([d[-5:] for d in ds])
for a in [(0,1),(4,1000),(4,1000,60),(4,1000,60,1,500),(4,1000,60,2,500),(4,1000,60,1,1000),(4,1000,60,2,250)]:
    print('%-22s'%str(a),' | '.join(ev(T,lambda:P(*a)) for T in Ts))
