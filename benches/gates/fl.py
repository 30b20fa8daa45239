from dec import *
fl=ctypes.CDLL("./f.so")
def dd(g): g=g.astype(F32); return np.sqrt(np.array([np.square(np.diff(g,axis=1,append=g[:,-1:])).sum(2),np.square(np.diff(g,axis=0,append=g[-1:])).sum(2)]))
def solve(p,e,lam): p=p.astype(F32,order="C"); w=np.ascontiguousarray(np.exp(-np.minimum(e,30)),F32); fl.fgs(at(p),at(w[0]),at(w[1]),*p.shape,ctypes.c_float(lam)); return p
