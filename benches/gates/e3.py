from h import *
def run(fold,s):
    Z=lambda n: np.maximum(load(n)[0],-8); I=lambda n:F32(1)*load(n)[1]
    names=[p+q for p in fold for q in SPL[s][0]]; fit=lambda F: whiten(np.concatenate([(b:=F(n))[::8,::8].reshape(-1,b.shape[2]) for n in names])); Wz,Wi=fit(Z),fit(I); T={}
    W=lambda n: np.dstack([Wi(I(n)),Wz(Z(n))]); G=cache(lambda n: desc(W(n)))
    for n in names:
        x=windows(W(n),4,2)
        for k in KINDS:
            d=drawn(n,k); m=d[::2,::2]!=255
            if k=="full": m[::2]=False; m[:,::2]=False
            T.setdefault(k,[]).append([x[m],d[::2,::2][m],costs(d)[::2,::2][m],Z(n)[::2,::2][m]])
    E={n:windows(W(n),4,S) for n in evalnames(fold,s)}; out={}
    for k in KINDS:
        x,y,c,z=map(np.concatenate,zip(*T[k])); f=perceptron(x,y,c,z,.005)
        out[k]={n:(f(e.reshape(-1,72)).reshape(*e.shape[:2],5)+Z(n)[::S,::S]).astype(np.float16) for n,e in E.items()}
        for what,cols in dict(guide=[0,1,2,8,9,10],all=list(range(16))).items():
            nov,info=gate(lambda n:G(n)[...,cols],names,k); out[k,what]={n:up(nov(n),load(n)[2].shape)[::S,::S].copy() for n in E}|info
    pickle.dump(out,open(f"e3-{fold}{s}.pk","wb"))
with Pool(4) as p: p.starmap(run,[(f,s) for f in FOLDS for s in "AB"],1)
