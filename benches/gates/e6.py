from dec import *
import annotated,warnings; warnings.simplefilter("ignore")
def dist(g): g=g.astype(F32); return np.sqrt(np.r_[np.square(np.diff(g,axis=0)).sum(2).ravel(),np.square(np.diff(g,axis=1)).sum(2).ravel()])
def run(n):
    z,g,t=load(n); d=dist(g); p=np.exp(z); out={"net":counts(z.argmax(2).astype(np.uint8),t)}; r=np.sqrt((d*d).mean()); m=d.mean()
    if n[1]=="3": print(n,r,m,np.median(d))
    for name,w,c,it in [("3",1e5,3,3),("rms/8",1e5,r/8,3),("mean/5",1e5,m/5,3),("mean/5 2it",1e5,m/5,2),("mean/5 1e4",1e4,m/5,3),("mean/3 1e4",1e4,m/3,3),("mean/3 1e3",1e3,m/3,3)]:
        F=cv2.ximgproc.createFastGlobalSmootherFilter(g,w,float(c),.25,it); f=np.dstack([F.filter(np.ascontiguousarray(p[...,i])) for i in range(5)]); lf=np.log(np.maximum(f,1e-7))
        for how,u in (("",f),("p1/4",3*f+p),("log1/4",3*lf+z),("log1/8",7*lf+z))[:4 if name in("mean/5","mean/3 1e4") else 1]: out[name+" "+how]=counts(u.argmax(2).astype(np.uint8),t)
    return out
N=[p+q for p in PLACES for q in "3467"]
with Pool(4) as p: R=dict(zip(N,p.map(run,N,1)))
for k in R["13"]:
    tot=lambda k,p="": sum(R[n][k] for n in N if n.startswith(p))
    print(f"{k:20}",line(tot(k)),[(am(tot(k,p)[:25])-am(tot("net",p)[:25])).round(1).tolist() for p in PLACES])
