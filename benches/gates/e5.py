from dec import *
Z=lambda n: np.maximum(load(n)[0],-8); I=lambda n:F32(1)*load(n)[1]; ZF=lambda n: np.maximum(filt(n),-8)
def run(s,ps):
    names=[p+q for p in PLACES for q in SPL[s][0]]; fit=lambda F: whiten(np.concatenate([(b:=F(n))[::8,::8].reshape(-1,b.shape[2]) for n in names])); Wz,Wi,Wf=fit(Z),fit(I),fit(ZF)
    X=lambda n,st: np.dstack([windows(np.dstack([Wi(I(n)),Wz(Z(n))]),4,st),Wf(ZF(n))[::st,::st]])
    T=[]; w=json.load(open(f"old{s}.json"))
    for n in names: d=load(n)[2]; m=d[::5,::5]!=255; T.append([X(n,5)[m],d[::5,::5][m],costs(d)[::5,::5][m],Z(n)[::5,::5][m],ZF(n)[::5,::5][m],engine_scores(w,np.dstack([Z(n),I(n)]),5)[m]])
    x,y,c,z,zf,e=map(np.concatenate,zip(*T)); f1=perceptron(x[:,:72].copy(),y,c,z,.005); f2=perceptron(x,y,c,zf,.005); f3=perceptron(x[:,:72].copy(),y,c,z,.001,64,4000)
    factor=min(2**np.arange(-2,6,.25),key=lambda t:-np.log(softmax(F32(t)*e)[np.arange(len(y)),y]+1e-3)@c); print(factor,sum(w["strengths"]))
    D=pickle.load(open(f"e4-1346{s}.pk","rb"))["full","twotex"]; out={}
    for n in [p+q for p in ps for q in SPL[s][1]]:
        zz,g,truth=load(n); t=up(np.clip(2-D[n],0,1),truth.shape); x=X(n,1).reshape(-1,77); ev=lambda f,k: np.concatenate([f(x[i:i+4096,:k]) for i in range(0,len(x),4096)]).reshape(zz.shape)
        C=Case(np.exp(zz),g,w); T_=t[...,None]; F=lambda u: fgs(softmax(u).astype(F32),g)
        def lab(name,p,edges=None):
            C.p=p.astype(F32); C.filtered.cache_clear(); C.costs.cache_clear()
            if edges is not None: C.contrasts["x"]=np.ascontiguousarray(edges,F32)
            out[name]=out.get(name,0)+counts(C.map(nats=int(edges is not None),contrast="x",sweeps=6),truth)
        today,learned,flat=(C.contrasts[k][:2] for k in ("today","learned","flat")); learned=5*learned*F32(factor)
        e=F32(factor)*engine_scores(w,np.dstack([Z(n),I(n)])); u=zz+T_*(e-zz); fu=F(u)
        lab("network",np.exp(zz)); lab("engine ungated",softmax(e),learned); lab("engine ungated filter flat",F(e),flat)
        lab("engine filter",fu); lab("engine filter flat.3",fu,flat); lab("engine filter flat.1",fu,flat/3); lab("engine filter today1",fu,today); lab("engine filter today5",fu,5*today)
        lab("engine filter learned mean .3",fu,learned*.3/learned.mean()); lab("engine today5",softmax(u),5*today);  lab("engine learned mean 1.5",softmax(u),learned*1.5/learned.mean())
        lab("engine mild filter flat.3",fgs(softmax(u),g,1e3,5),flat)
        lab("engine filter+raw flat.3",(fu*3+softmax(u))/4,flat)
        u=filt(n)+T_*(e-filt(n)); lab("fallback filtered, engine",softmax(u),t*learned*1.5/learned.mean()+(1-t)*flat)
        lab("resid filter flat.3",F(zz+T_*ev(f1,72)),flat); lab("resid64 filter flat.3",F(zz+T_*ev(f3,72)),flat)
        u=filt(n)+T_*ev(f2,77); lab("before flat.3",softmax(u),flat); lab("before learned 1",softmax(u),learned/learned.mean())
    return out
with Pool(4) as p: R=p.starmap(run,[(s,ps) for s in "AB" for ps in ("16","34")],1)
for k in R[0]: print(f"{k:32}",line(R[0][k]+R[1][k]),"   ",line(R[2][k]+R[3][k]))
