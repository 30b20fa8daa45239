from r import *
L={(f,s):pickle.load(open(f"e3-{f}{s}.pk","rb")) for f in FOLDS for s in "AB"}
def table(name,fn):
    rows=[];ts=[]
    for seen,d in ((1,""),(1,"d"),(0,""),(0,"d")):
        g=[];T=[];A=B=0
        for s in "AB":
          for p in PLACES:
            f="1346" if seen else PLACES.replace(p,""); a=b=0
            for q in SPL[s][1]: z,t=small(p+q+d); l,tr=fn(L[f,s],p+q+d,z); a=a+conf(l.argmax(2),t); b=b+conf(z.argmax(2),t); T.append(np.mean(tr))
            g.append(am(a)-am(b)); A=A+a; B=B+b
        rows.append((am(A)-am(B),np.min(g,0))); ts.append(np.mean(T))
    print(f"{name:28} seen{rows[0][0]} worst{rows[0][1]} dark{rows[1][1]} unseen{rows[2][1]} ud{rows[3][1]} t %.2f %.2f %.2f"%tuple(ts[:3]))
if __name__=="__main__":
 for k in KINDS:
    for w in ("guide","all"): i=L["1346","A"][k,w]; print(w,"unit %.2f own %.2f share %.2f"%(i["q"][0],i["own"],i["share"]),(i["q"]/i["q"][0]).round(2).tolist())
    for name in ("guide","all","min"):
      for lo,hi in ((1,1.6),(1,2),(1.5,2),("q",3)):
        def fn(o,n,z):
            def r(i): a,b=(i["q"][0],i["q"][hi]) if lo=="q" else (lo*i["q"][0],hi*i["q"][0]); return np.clip((b-i[n])/(b-a),0,1)[...,None]*(1+i["share"])/2
            t=np.minimum(r(o[k,"guide"]),r(o[k,"all"])) if name=="min" else r(o[k,name])
            return z+t*(o[k][n]-z),t
        table(f"{k} {name} {lo} {hi}",fn)
    table("nogate",lambda o,n,z:(o[k][n],1))
