# Replays recorded lateness (one folder for each argument) against rules for the wait. Record with BusyElection set to 440 ms.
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
# a stall of L causes an election if L+4 > wait
def ev(T,mk):
    bad=0; waits=[]
    for t in T:
        p=mk(); lastn=None; since=None
        for n,l,b in t:
            if b and since is None: since=n-l
            if not b: since=None
            w=p.wait(n-l, n-l-since if b else 0)
            if b:
                bad+= l+4>w+4
                if lastn is None or n-lastn>100: waits.append(w); lastn=n
            p.add(n,l)
    return bad,q(waits,(.1,.5,.9,.99))
class Max:
    def __init__(s,k,hl,earn=0,base=0): s.k,s.hl,s.earn,s.base=k,hl,earn,base; s.m=0;s.at=0
    def cur(s,n): return s.m*.5**((n-s.at)/s.hl)
    def add(s,n,l):
        if l>s.cur(n): s.m,s.at=l,n
    def wait(s,n,age): return 450 if age<s.earn else min(450,max(70,s.base+s.k*s.cur(n)))
class Sum(Max):
    def __init__(s,k,hl,tol,earn=0,binary=0): Max.__init__(s,k,hl,earn); s.tol=tol; s.bin=binary
    def add(s,n,l): s.m,s.at=s.cur(n)+max(l-s.tol,0),n
    def wait(s,n,age):
        if age<s.earn: return 450
        if s.bin: return 450 if s.cur(n)>s.bin else 70
        return min(450,70+s.k*s.cur(n))
P={'fixed':lambda:Max(0,1),'earn500':lambda:Max(0,1,500),'max4/3s':lambda:Max(4,3000,500),'max8/3s':lambda:Max(8,3000,500),'max8/3s noearn':lambda:Max(8,3000),'60+4max/2s':lambda:Max(4,2000,500,60),
 'sum>5 x1/1s':lambda:Sum(1,1000,5,500),'sum>5 x2/1s':lambda:Sum(2,1000,5,500),'sum>2 x1/1s':lambda:Sum(1,1000,2,500),'bin>5 50':lambda:Sum(1,1000,5,500,50)}
for d in sys.argv[1:]:
    T=load(d); print(d)
    for k,mk in P.items(): print('   %-16s'%k,*ev(T,mk))
