from r3 import *
for key in L: L[key]|=pickle.load(open(f"e4-{key[0]}{key[1]}.pk","rb"))
ramp=lambda d,a,b: np.clip((b-d)/(b-a),0,1)
avg=lambda d,w: mean(d[...,None].astype(F32),w)[...,0]
R={"local 1 1.6":lambda d:ramp(d,1,1.6),"local 1 2":lambda d:ramp(d,1,2),"mean17 1.2 1.7":lambda d:ramp(avg(d,17),1.2,1.7),
 "l1.5,2.5*m17":lambda d:ramp(d,1.5,2.5)*ramp(avg(d,17),1.25,1.75),"l1,2*v17":lambda d:ramp(d,1,2)*np.clip(2*avg(ramp(d,1,2),17),0,1),
 "l1,3*v17":lambda d:ramp(d,1,3)*np.clip(2*avg(ramp(d,1,1.6),17),0,1),"l1,3*v33":lambda d:ramp(d,1,3)*np.clip(2*avg(ramp(d,1,1.6),33),0,1),
 "l1,3*med17":lambda d:ramp(d,1,3)*np.clip(4*avg(d<1,17),0,1)}
def go(k):
  for what in "g","tex","two","twotex":
    for name,f in R.items():
        def fn(o,n,z):
            i=o[k,what]; t=(f(i[n])*(1+i["share"])/2).astype(F32)[np.arange(z.shape[0])*S//16][:,np.arange(z.shape[1])*S//16,None]; return z+t*(o[k][n]-z),t
        table(f"{k} {what} {name}".ljust(32),fn)
if __name__=="__main__":
  for k in ("full","chips0","pure0"): go(k)
