#!/usr/bin/env python3
"""run.py BINARY step...; step = RATE:SECONDS[:flags], flags: p perf, g perf with call graph, s stock, n no-sharing, t trace, w closed loop"""
import sys, os, time, subprocess, argparse, re, threading
from pathlib import Path
sys.path.insert(0, "benchmarks")
TMP=os.environ.get("TMPDIR","/tmp")
from clusters import *
from dev_cluster import fetch_metrics
E=os.environ.get
a = argparse.Namespace(binary=sys.argv[1], bench_binary=E("BENCH"), base_port=int(E("PORT",15000)), server_cpus=E("SC","0-8"), load_cpus=E("LC","10-25"))
wl = E("WL","peak"); wl = wl if "/" in wl else f"{REPOSITORY}/workloads/{wl}.json"
def steal():
    lo,hi=map(int,a.server_cpus.split("-")); return sum(int(l.split()[8]) for l in open("/proc/stat").readlines()[1+lo:2+hi])
def threads(c):
    r={}
    for n in c.nodes:
        for t in Path(f"/proc/{n.pid}/task").iterdir():
            try: s=(t/"stat").read_text(); q=int((t/"schedstat").read_text().split()[1])
            except OSError: continue
            f=s.rsplit(")")[-1].split()
            name = "manager" if n in c.managers else "loop" if int(t.name)==n.pid else re.sub(r"[-\d]+$","",s[s.index("(")+1:s.rindex(")")])
            r[t.name]=(name,int(f[11]),int(f[12]),q)
    return r
with start_rushkv(a, ["--servers",E("SERVERS",6),"--memory","4GiB",*E("DEV","").split()]) as c:
    t0=time.time(); run_bench(a,c,["--workload",wl,"--preload","--duration",0,"--threads",5]); print(f"preload {time.time()-t0:.1f}s",flush=True)
    for i,step in enumerate(sys.argv[2:]):
        rate,sec,fl=(step.split(":")+[""])[:3]
        o=["--workload",wl,"--preloaded","--rate",rate,"--seed",int(rate)+i,"--warmup",1,"--duration",sec]
        if E("THREADS","auto")!="auto": o+=["--threads",E("THREADS","auto")]
        if "s" in fl:o+=["--stock"]
        if "n" in fl:o+=["--no-sharing"]
        if "w" in fl:o+=["--max-waiting",2048]+(["--connections",48] if "s" in fl else [])
        res={}
        th=threading.Thread(target=lambda:res.update(run_bench(a,c,o+E("BO","").split()))); th.start(); time.sleep(1.2)
        pf=None
        if "p" in fl or "g" in fl:
            pf=subprocess.Popen(["perf","record","-q","-e","cpu-clock","-F","3000",*(["--call-graph","dwarf,1024"] if "g" in fl else []),"-o",f"{TMP}/perf{i}.data",*(["-C",a.load_cpus] if "c" in fl else ["-t",",".join(str(n.pid) for n in c.servers)]),"--","sleep",str(float(sec)-.4)])
        if "t" in fl: Path(TMP,"trace-on").touch()
        st0=steal(); m0=fetch_metrics(c.servers); b=threads(c); t0=time.time(); time.sleep(float(sec)-.3); e=threads(c); dt=time.time()-t0; m1=fetch_metrics(c.servers)
        th.join(); pf and pf.wait()
        if "t" in fl: Path(TMP,"trace-on").unlink(); time.sleep(1.5)
        ops=res["achieved_ops_per_s"]*dt; u={}; loops=[]
        for k,(n,us,sy,q) in e.items():
            p=b.get(k,(n,0,0,0)); x=u.setdefault(n,[0,0,0]); x[0]+=us-p[1]; x[1]+=sy-p[2]; x[2]+=q-p[3]
            if n=="loop": loops.append(round((us-p[1])/dt))
        d=lambda k:sum(m1[x]-m0.get(x,0) for x in m1 if k in x)
        k=c.fetch_status()["counters"]
        print(step,format_percentiles(res),f"lag {res['scheduling_lag']['p99_ms']:.2f}","| loop",f"{u['loop'][0]*1e4/ops:.2f}+{u['loop'][1]*1e4/ops:.2f}",f"turn {d('turn_duration_seconds_sum')/max(1,d('turn_duration_seconds_count'))*1e6:.0f}us log {d('log_write_seconds_sum')/max(1,d('log_write_seconds_count'))*1e6:.0f}us steal {(steal()-st0)/dt/9:.1f}% runq {u['loop'][2]/dt/6e7:.1f}%",loops," ".join(f"{n} {(x[0]+x[1])*1e4/ops:.2f}" for n,x in u.items() if n!="loop" and (x[0]+x[1])*1e4/ops>.02),f"ev {k['evictions']} fo {k['failovers']} sw {k['role_swaps']}",{n:v for n,v in res.get("client_counts",{}).items() if v} if E("V") else "",flush=True)
        if "t" in fl: subprocess.run([sys.executable,Path(__file__).with_name("analyze.py")])
