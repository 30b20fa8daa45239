from r import *
from scipy.optimize import nnls
L={f:pickle.load(open(f"e1-{f}.pk","rb")) for f in FOLDS}; D={f:pickle.load(open(f"e2-{f}.pk","rb")) for f in FOLDS}
@cache
def shift(f,k,how):
    names=[p+q for p in f for q in "37"]; P=np.concatenate([np.exp(load(n)[0][::3,::3]).reshape(-1,5) for n in names]); Y=np.concatenate([drawn(n,k)[::3,::3].ravel() for n in names]); m=Y!=255
    mu=P.mean(0,dtype=float)
    if how=="ratio": w=mu/P[m].mean(0,dtype=float)
    else:
        C=np.array([P[Y==c].sum(0,dtype=float) for c in range(5)]).T/m.sum(); w=np.ones(5)
        for _ in range(how): w*=(C.T@(mu/(C@w)))/C.sum(0)
    if f=="1346": print(k,how,np.log(w).round(2).tolist())
    return np.log(w).astype(F32)
ramp=lambda d,e=1.6,w=.55: np.clip((e-d)/w,0,1)[...,None]
for k in KINDS:
    for name,gate,sh,h,mar in [("all",0,0,1,0),("all",0,"ratio",1,0),("all",0,30,1,0),("all",0,30,.6,0),("all",0,30,1,.5),("guide",0,30,1,0),("max",0,30,1,0),("rms",0,30,1,0),("max",0,"ratio",1,0),("max",0,"ratio",.6,0),("max",0,"ratio",1,.5)]:
        def fn(f,n,z):
            a,g=D[f]["all",k,n],D[f]["guide",k,n]; t=h*ramp(dict(all=a,guide=g,max=np.maximum(a,g),rms=np.sqrt((a*a+g*g)/2))[name])
            u=L[f][k,1,.01,0][n]+(shift(f,k,sh) if sh else 0)
            return z+t*(u-z)+mar*(z==z.max(2,keepdims=True)),t
        table(f"{k} {name} {sh} h{h} m{mar}",fn)
