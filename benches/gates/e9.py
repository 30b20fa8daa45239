from h import *
import subprocess
def run(kind,fold):
    F=lambda z,g: g.astype(F32) if kind=="rgb" else np.dstack([np.maximum(z,-16),g])
    for p in fold:
        for q in "37":
            z,g,t=load(p+q); d=f"pl/{kind}{fold}/{p}{q}"; os.makedirs(d,exist_ok=True); np.save(d+"/features.npy",F(z,g).astype(np.float16)); np.save(d+"/annotations.npy",t)
    if not os.path.exists(f"pl/{kind}{fold}.json"): subprocess.run(f"./s1 learn pl/{kind}{fold} --labels 5 --max-rounds 1 --threads 1 -o pl/{kind}{fold}.json",shell=True,capture_output=True)
    w=json.load(open(f"pl/{kind}{fold}.json")); G=w["gate"]; out=[]
    nov=lambda x,P: np.sqrt(sq(x*F32(P["scales"]),F32(P["centres"]).T).min(-1))
    SH=dict(same=lambda g:g,dark=lambda g:.8*g,half=lambda g:.5*g,winter=lambda g:.25*g+.25*g.mean(2,keepdims=True)+120,bgr=lambda g:g[...,::-1],inv=lambda g:255-g,roll=lambda g:g[...,[1,2,0]])
    for p in PLACES:
        row=[]
        for s,f in SH.items():
            z,g,t=load(p+"4"); x=F(z,f(g)).astype(F32); c=scaled(x,G["projection"]["bands"])@F32(G["projection"]["components"]).T
            N,s1,s2=cells(np.ones((*c.shape[:2],1),F32)),cells(c),cells(c*c); s3=cells(np.square(np.diff(c,axis=1,prepend=c[:,:1])))*15/16; parts=[]; r=lambda v: np.sqrt(np.sqrt(np.maximum(v,0)+F32(1e-4)))
            for k in (5,15): n=box(N,k); m=box(s1,k)/n; parts.append(np.stack([m,r(box(s2,k)/n-m*m),r(box(s3,k)/n)],-1).reshape(*m.shape[:2],-1))
            d=nov(np.dstack(parts),G["textures"]); e=nov(c[::8,::8],G["colours"]); a=am(conf(engine_scores(w,x,4).argmax(2),t[::4,::4]))[0]
            row.append(f"{s} {a:3.0f} d{np.median(d):4.1f} c{np.median(e):3.1f}")
        out.append(f"{kind} {fold} unit {1/G['colours']['scales'][0]:.2f} place {p}{' ' if p in fold else '*'} "+" | ".join(row))
    return "\n".join(out)
with Pool(3) as p: print(*p.starmap(run,[("rgb","136"),("rgb","134"),("stack","136")],1),sep="\n")
