import sys, argparse, signal, time
sys.path.insert(0,"benchmarks")
from clusters import *
a=argparse.Namespace(binary=sys.argv[1],bench_binary=None,base_port=15000,server_cpus=None,load_cpus=None)
with start_rushkv(a,["--servers",3,"--partitions",256,"--memory","2GiB"]) as c:
    w=["--workload","benchmarks/trace/half.json"]
    run_bench(a,c,[*w,"--preload","--duration",0])
    for o in [[],["--stock"]]: run_bench(a,c,[*w,"--rate",300000,"--duration",8,*o])
    for n in c.servers:
        while not n.has_exited(.2): n.send_signal(signal.SIGTERM)
