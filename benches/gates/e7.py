from fl import *
import annotated,warnings; warnings.simplefilter("ignore")
def variants(z,g):
    p=np.exp(z); d=dd(g); d/=np.median(d); dp=dd(p); yield "net",z
    for k in (7,5,2.5,0):
        for s in (0,20,60):
            f=solve(p,k*d+s*dp,1e5); yield f"k{k} s{s}",f
            if s<60: yield f"k{k} s{s} p1/4",3*f+p
def run(n): z,g,t=load(n); return {k:counts(u.argmax(2).astype(np.uint8),t) for k,u in variants(z,g)}
N=[p+q for p in PLACES for q in "3467"]
with Pool(4) as p: R=dict(zip(N,p.map(run,N,1)))
_,tr,te=annotated.landsat(); W=whiten(np.concatenate([f[t!=255] for f,t in tr]).astype(F32)); X=lambda f: windows(W(f.astype(F32)),1)
m=np.array([0,1,1,2,3,4,0]+[255]*249); x=np.concatenate([X(f)[t!=255] for f,t in tr]); y=np.concatenate([m[t[t!=255]] for f,t in tr]); net=perceptron(x,y,np.ones(len(y),F32),None,.001); LS={}
for f,t in tr+te:
    for k,u in variants(lsm(net(X(f))),f): LS[k]=LS.get(k,0)+conf(u.argmax(2),m[t])
for k in R["13"]:
    tot=lambda k,p="": sum(R[n][k] for n in N if n.startswith(p))
    print(f"{k:16}",line(tot(k)),[(am(tot(k,p)[:25])-am(tot("net",p)[:25])).round(1).tolist() for p in PLACES],(am(LS[k])-am(LS["net"])).round(1))
