"""pair.py BIN... -- step...: runs one cluster per binary on the same cores at the same time."""
import sys, os, time, argparse, threading, contextlib
from pathlib import Path
from concurrent.futures import ThreadPoolExecutor as P
sys.path.insert(0,"benchmarks")
from clusters import *
E=os.environ.get
k=sys.argv.index("--"); bins=sys.argv[1:k]; wl=E("WL","benchmarks/trace/half.json")
A=[argparse.Namespace(binary=b,bench_binary=bins[0],base_port=15000+200*i,server_cpus=E("SC","0-11"),load_cpus=E("LC","12-31")) for i,b in enumerate(bins)]
LOOPS=[int(x) for x in E("LOOPS","0,2,4").split(",")]
def use(c):
    f=[Path(f"/proc/{n.pid}/task/{n.pid}/stat").read_text().rsplit(")")[-1].split() for n in c.servers]
    return sum(int(x[11]) for x in f),sum(int(x[12]) for x in f)
O=["--servers",3,"--partitions",1024,"--memory","4GiB","--server-option","no-loop-cpu","--server-option","min-eviction-timeout=1500","--server-option","max-eviction-timeout=2000"]
with contextlib.ExitStack() as st, P(8) as ex:
    C=list(ex.map(lambda a:st.enter_context(start_rushkv(a,O)),A))
    list(ex.map(lambda x:run_bench(*x,["--workload",wl,"--preload","--duration",0,"--threads",3]),zip(A,C)))
    for c in C:
        for n,cpu in zip(c.servers,LOOPS):
            for t in Path(f"/proc/{n.pid}/task").iterdir(): os.sched_setaffinity(int(t.name),[cpu] if int(t.name)==n.pid else [x for x in os.sched_getaffinity(c.managers[0].pid) if x not in LOOPS])
    for i,s in enumerate(sys.argv[k+1:]):
        sec,fl=(s+":").split(":")[:2]
        o=["--workload",wl,"--preloaded","--rate",E("RATE",1200000//len(bins)),"--seed",i+7,"--warmup",.5,"--duration",sec,"--threads",3,"--max-waiting",2048]+(["--stock"] if "s" in fl else [])
        F=[ex.submit(run_bench,a,c,o) for a,c in zip(A,C)]; time.sleep(.7); b=[use(c) for c in C]; t=time.time(); time.sleep(float(sec)-.3); e=[use(c) for c in C]; dt=time.time()-t
        R=[f.result()["achieved_ops_per_s"] for f in F]; U=[[(y[j]-x[j])*1e4/dt/r for j in (0,1)] for x,y,r in zip(b,e,R)]
        print(s," | ".join(f"{os.path.basename(n)} {r/1e3:.0f}k {u[0]:.2f}+{u[1]:.2f} ({u[0]/U[0][0]:.3f} {sum(u)/sum(U[0]):.3f})" for n,r,u in zip(bins,R,U)),flush=True)
    print([c.fetch_status()["counters"]["evictions"] for c in C])
