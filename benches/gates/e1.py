from h import *
def run(fold):
    bands=lambda n,gain=1: np.dstack([np.maximum(load(n)[0],-8),F32(gain)*load(n)[1]])
    names=[p+q for p in fold for q in "37"]; W=whiten(np.concatenate([bands(n)[::8,::8].reshape(-1,8) for n in names])); T={}
    for n in names:
        for gain in (1,.75,1.3):
            x=windows(W(bands(n,gain)),4,3)
            for k in KINDS:
                d=drawn(n,k); m=d[::3,::3]!=255
                if k=="full": m[::2]=False
                T.setdefault((k,gain),[]).append([x[m],d[::3,::3][m],costs(d)[::3,::3][m],np.maximum(load(n)[0],-8)[::3,::3][m]])
    E={n:windows(W(bands(n)),4,S) for n in evalnames(fold)}; out={}
    for k in KINDS:
        for res,decay,aug in [(0,.01,0),(1,.01,0),(1,.1,0),(0,.01,1),(1,.01,1),(1,.003,1),(1,.03,1),(1,.1,1)]:
            x,y,c,z=map(np.concatenate,zip(*sum((T[k,g] for g in (1,.75,1.3)[:1+2*aug]),[])))
            f=perceptron(x,y,c,z if res else None,decay)
            out[k,res,decay,aug]={n:(f(e.reshape(-1,72)).reshape(*e.shape[:2],5)+res*np.maximum(load(n)[0],-8)[::S,::S]).astype(np.float16) for n,e in E.items()}
    pickle.dump(out,open(f"e1-{fold}.pk","wb"))
with Pool(5) as p: p.map(run,FOLDS)
