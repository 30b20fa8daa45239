from h import *
np.set_printoptions(linewidth=250,formatter={'float':lambda v:f"{v:5.1f}"})
@cache
def small(n): z,_,t=load(n); return np.maximum(z[::S,::S],-8),t[::S,::S].copy()
def table(name,fn):
    rows=[];ts=[]
    for seen,qs in ((1,["4","6"]),(1,["4d","6d"]),(0,"3746"),(0,["4d","6d"])):
        g=[];T=[]
        for p in PLACES:
            f="1346" if seen else PLACES.replace(p,""); a=b=0
            for q in qs: z,t=small(p+q); l,tr=fn(f,p+q,z); a=a+conf(l.argmax(2),t); b=b+conf(z.argmax(2),t); T.append(np.mean(tr))
            g.append(am(a)-am(b))
        rows.append(np.array(g)); ts.append(np.mean(T))
    print(f"{name:38} seen{rows[0][:,0]} iou{rows[0][:,1]} dark{rows[1][:,0]} unseen{rows[2].min(0)} ud{rows[3].min(0)} t %.2f %.2f %.2f"%tuple(ts[:3]))
if __name__=="__main__":
  L={f:pickle.load(open(f"e1-{f}.pk","rb")) for f in FOLDS}; D={f:pickle.load(open(f"e2-{f}.pk","rb")) for f in FOLDS}
  for key in L["1346"]:
    for what in (None,"all")+(("guide","guidetex") if key[1:]==(1,.01,1) else ()):
        def fn(f,n,z): t=np.clip((1.6-D[f][what,key[0],n])/.55,0,1)[...,None] if what else 1; return z+t*(L[f][key][n]-z),t
        table(f"{key} {what}",fn)
