from common import *
from scipy import ndimage
import pickle,sys,os
from multiprocessing import Pool
FOLDS="1346 346 146 136 134".split(); S=6
def lsm(z): z=z-z.max(-1,keepdims=True); return z-np.log(np.exp(z).sum(-1,keepdims=True))
@cache
def load(n): return lsm(np.load(f"dubai/{n}/features.npy").astype(F32)), np.load(f"dubai/{n}/guide.npy"), np.load(f"dubai/{n}/annotations.npy")
@cache
def drawn(n,kind):
    t=load(n)[2]
    if kind=="full": return t
    rng=np.random.default_rng([int(n),int(kind[-1])]); d=np.full_like(t,255)
    if kind[:-1]=="points": return np.where(rng.random(t.shape)<.02,t,255).astype(np.uint8)
    if kind[:-1]=="chips":
        for y,x in rng.integers(0,np.array(t.shape)-42,(round(.02*t.size/42**2),2)): d[y:y+42,x:x+42]=t[y:y+42,x:x+42]
    if kind[:-1]=="big":
        s=int((.02*t.size)**.5); y,x=rng.integers(0,np.array(t.shape)-s); d[y:y+s,x:x+s]=t[y:y+s,x:x+s]
    if kind[:-1]=="pure":
        for c in range(5):
            h=3 if c==2 else 10; pl=np.argwhere(cv2.erode((t==c).view(np.uint8),np.ones((2*h+1,2*h+1)),borderValue=0))
            for y,x in rng.choice(pl,8) if len(pl) else []: d[y-h:y+h+1,x-h:x+h+1]=c
    return d
def fgs(p,g,w=1e5,c=3):
    f=cv2.ximgproc.createFastGlobalSmootherFilter(np.ascontiguousarray(g),w,c); return np.dstack([f.filter(np.ascontiguousarray(p[...,i])) for i in range(p.shape[2])])
@cache
def filt(n): z,g,_=load(n); return np.log(np.maximum(fgs(np.exp(z),g),1e-7))
def whiten(x):
    m,s=x.mean(0),x.std(0); v,e=np.linalg.eigh(np.cov(((x-m)/s).T)); M=(e/np.sqrt(v)/s[:,None]).astype(F32); b=m@M
    return lambda a: (a.reshape(-1,a.shape[-1])@M-b).reshape(a.shape)
def evalnames(fold): return [p+q for p in PLACES for q in (["4","6","4d","6d"] if len(fold)==4 else ["3","7","4","6","4d","6d"]*(p not in fold))]
def conf(l,t): k=t!=255; return np.bincount(t[k]*5+l[k],minlength=25)
def am(c): c=c.reshape(5,5); u=c.sum(0)+c.sum(1)-np.diag(c); return 100*np.array([np.trace(c)/c.sum(),(np.diag(c)/np.maximum(u,1)).mean()])
KINDS="full chips0 chips1 pure0 pure1".split()
SPL={"A":("37","46"),"B":("46","37")}
def evalnames(fold,s): return [p+q+d for p in PLACES for q in SPL[s][1] for d in ("","d") if len(fold)==4 or p not in fold]
KINDS="full chips0 chips1 big0 big1 pure0 pure1 points0".split()
def sq(x,c): return np.maximum((x*x).sum(-1,keepdims=True)-2*x@c.T+(c*c).sum(1),0)
def km(x,K,rng):
    if len(x)<=K: return x
    c=x[np.arange(K)*len(x)//K].copy()
    for _ in range(4): i=sq(x,c).argmin(1); np.add.at(c,i,x); c/=1+np.bincount(i,minlength=K)[:,None]
    return c
def cells(a,k=16): return np.add.reduceat(np.add.reduceat(a,np.arange(0,a.shape[0],k),0),np.arange(0,a.shape[1],k),1)
def desc(c,w=5):
    n=box(cells(np.ones((*c.shape[:2],1),F32)),w); m=box(cells(c),w)/n
    return np.dstack([m,np.sqrt(np.sqrt(np.maximum(box(cells(c*c),w)/n-m*m,0)+F32(1e-4)))])
def up(d,shape): return cv2.resize(d.astype(F32),None,fx=16,fy=16)[:shape[0],:shape[1]]
def gate(G,names,k):
    X,B,N,H=[],[],[],[]
    for i,n in enumerate(names):
        a=cells((drawn(n,k)!=255).astype(F32)); m=a>0; X.append(G(n)[m]); y,x=np.indices(m.shape)//8; B.append((y+x+i)[m]%3); N.append(a[m]); H.append((box(a,5)/box(cells(np.ones(drawn(n,k).shape,F32)),5))[m])
    X,B,N,H=map(np.concatenate,(X,B,N,H)); u=X.std(0); X=X/u
    held=np.sqrt(np.concatenate([sq(X[B==b],km(X[B!=b],256,0)).min(1) for b in range(3)])); C=km(X,256,0)
    return (lambda n: np.sqrt(sq(G(n)/u,C).min(-1))), dict(q=np.percentile(held,[50,75,90,95,99]),own=np.median(np.sqrt(sq(X,C).min(1))),share=np.average(H,weights=N))
