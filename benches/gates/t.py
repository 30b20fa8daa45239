from h import *
import subprocess,tempfile,copy
def lab(w,d):
    with tempfile.TemporaryDirectory(dir=".") as t:
        json.dump(w,open(t+"/w.json","w")); r=subprocess.run(f"./s1 label {d} --weights {t}/w.json --threads 1 -o {t}/m.npy --json",shell=True,capture_output=True,text=True); assert r.returncode==0,r.stderr
        return counts(np.load(t+"/m.npy").astype(np.uint8),np.load(d+"/annotations.npy")),json.loads(r.stdout.splitlines()[-1])["unfamiliar"]
def one(fold,p,v):
    w=json.load(open(f"k1/{v.get('k','full')}-{fold}-0.json")); g=w["gate"]; f=g["fallback"]
    if "fb" in v: f["strengths"]=[0]*16; f["strengths"][0],f["strengths"][10]=v["fb"]
    w["strengths"]=[s*v.get("e",1) for s in w["strengths"]]; f["gain"]*=v.get("g",1); g["reach"]*=v.get("r",1); g["most"]*=v.get("m",1)
    R=[lab(w,f"k1/scored-{p}-1/0{i}") for i in (0,1)]; net=sum(counts(np.load(f"k1/scored-{p}-1/0{i}/features.npy").argmax(2).astype(np.uint8),np.load(f"k1/scored-{p}-1/0{i}/annotations.npy")) for i in (0,1))
    return R[0][0]+R[1][0],net,round((R[0][1]+R[1][1])/2,2)
if __name__=="__main__":
  for f in FOLDS: w=json.load(open(f"k1/full-{f}-0.json")); print(f,w["scores"],w["made_from"]["data"]["start"]["classifier"],w["made_from"]["round"],w["gate"]["most"],w["gate"]["fallback"]["gain"],np.round(w["strengths"],1).tolist())
  with Pool(4) as P:
    for v in eval(sys.argv[1]):
        R=P.starmap(one,[(PLACES.replace(p,"") if v.get("u") else PLACES,p,v) for p in PLACES]); print(v,line(sum(r[0] for r in R)),[(am(a[:25])-am(b[:25])).round(1).tolist() for a,b,_ in R],[r[2] for r in R],flush=True)
