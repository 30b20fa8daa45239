from h import *
def run(fold,s):
    I=lambda n:F32(1)*load(n)[1]
    names=[p+q for p in fold for q in SPL[s][0]]; Wi=whiten(np.concatenate([I(n)[::8,::8].reshape(-1,3) for n in names])); out={}
    @cache
    def G(n):
        c=Wi(I(n)); N,s1,s2=cells(np.ones((*c.shape[:2],1),F32)),cells(c),cells(c*c); s3=cells(np.square(np.diff(c,axis=1,prepend=c[:,:1]))); parts=[]
        r=lambda v: np.sqrt(np.sqrt(np.maximum(v,0)+F32(1e-4)))
        for w in (5,15): k=box(N,w); m=box(s1,w)/k; parts+=[m,r(box(s2,w)/k-m*m),r(box(s3,w)/k)]
        return np.dstack(parts)
    for k in KINDS:
        for what,cols in dict(g=range(6),tex=range(9),two=[*range(6),*range(9,15)],twotex=range(18)).items():
            nov,info=gate(lambda n:G(n)[...,list(cols)],names,k); out[k,what]={n:nov(n)/info["q"][0] for n in evalnames(fold,s)}|info
    pickle.dump(out,open(f"e4-{fold}{s}.pk","wb"))
with Pool(4) as p: p.starmap(run,[(f,s) for f in FOLDS for s in "AB"],1)
