from h import *
def sq(x,c): return np.maximum((x*x).sum(-1,keepdims=True)-2*x@c.T+(c*c).sum(1),0)
def km(x,K,rng):
    if len(x)<=K: return x
    c=x[rng.choice(len(x),K,replace=False)].copy()
    for _ in range(4): i=sq(x,c).argmin(1); np.add.at(c,i,x); c/=1+np.bincount(i,minlength=K)[:,None]
    return c
def run(fold):
    out={}
    for what in ("all","guide","guidetex"):
        bands=lambda n: np.dstack([np.maximum(load(n)[0],-8),F32(1)*load(n)[1]]) if what=="all" else F32(1)*load(n)[1]
        names=[p+q for p in fold for q in "37"]; W=whiten(np.concatenate([(b:=bands(n))[::8,::8].reshape(-1,b.shape[2]) for n in names]))
        @cache
        def G(n):
            c=W(bands(n)); m=mean(c,81,S); parts=[m,np.sqrt(np.sqrt(np.maximum(mean(c*c,81,S)-m*m,0)+F32(1e-4)))]
            if what=="guidetex": parts.append(np.sqrt(np.sqrt(np.maximum(mean(np.square(np.diff(c,axis=1,prepend=c[:,:1])),81,S),0)+F32(1e-4))))
            return np.dstack(parts)
        for k in KINDS:
            rng=np.random.default_rng(0); X,B=[],[]
            for n in names:
                m=drawn(n,k)[::S,::S]!=255; X.append(G(n)[m]); B.append(rng.integers(3,size=(12,12)).repeat(21,0).repeat(21,1)[:m.shape[0],:m.shape[1]][m])
            X,B=np.concatenate(X),np.concatenate(B); i=rng.permutation(len(X))[:8000]; X,B=X[i],B[i]; u=X.std(0); X=X/u
            unit=np.median(np.concatenate([sq(X[B==b],km(X[B!=b],256,rng)).min(1) for b in range(3)])); C=km(X,256,rng)
            for n in evalnames(fold): g=G(n); out[what,k,n]=np.sqrt(sq(g.reshape(-1,len(u))/u,C).min(-1)/unit).reshape(g.shape[:2])
    pickle.dump(out,open(f"e2-{fold}.pk","wb"))
if __name__=="__main__":
  with Pool(5) as p: p.map(run,FOLDS)
