import subprocess,sys,re,collections
out=subprocess.run(["perf","report","-i",sys.argv[1],"--no-children","--sort","sym","-g","none","--stdio"],capture_output=True,text=True).stdout
rules=[("kernel",r"^\[k\]"),("copy+compare",r"__mem"),("allocator",r"mi_|__rust_(de|re)?alloc|raw_vec"),("clock",r"vdso|clock_gettime|read_clock"),("prefetch",r"prefetch"),("replication",r"rushkv_replication|rushkv_log|postcard|crc32c|serde"),("store",r"rushkv_store|foldhash"),("resp+commands",r"rushkv_resp|rushkv_commands|rushkv_session|rushkv_types"),("server",r"rushkv_server|rushkv_admission|prometheus|rushkv_metrics"),("runtime",r"rushkv_runtime|mio"),("other","")]
c=collections.Counter(); top=collections.Counter()
for m in re.finditer(r"([\d.]+)% +(\[.\] .*)",out):
    c[next(n for n,r in rules if re.search(r,m[2]))]+=float(m[1]); top[re.sub(r"::\{\{closure\}\}","",m[2][4:].strip()).split("::")[-1][:24]]+=float(m[1])
print(" ".join(f"{k} {v:.1f}" for k,v in c.most_common())); print(" ".join(f"{k} {v:.1f}" for k,v in top.most_common(int(sys.argv[2]))))
