import glob,os,struct,bisect,collections,sys
S=[]
for f in glob.glob(os.environ.get('TMPDIR','/tmp')+'/records-*'):
    r=list(struct.iter_unpack('<4Q',open(f,'rb').read())); os.remove(f)
    if any(x[0]==10 for x in r): S.append(r)
lo=max(r[0][1] for r in S)+20e6; hi=min(r[-1][1] for r in S)-400e6
def q(v,p): return sorted(v)[int(len(v)*p)] if v else 0
names={1:'peers',2:'clients',3:'peers2',4:'timers',5:'commit+ttl+held',6:'flush+logsubmit',7:'send peers',8:'send clients',0:'poll/sleep'}
ph=collections.defaultdict(list); T=[]; W=collections.defaultdict(dict); sub=[];done=[];ends=[]; long=collections.Counter(); stalls=collections.defaultdict(list); means=[]; logs=[]
for i,r in enumerate(S):
    p=None;st=None;sub.append([]);done.append([]);ends.append([]);cur={}
    for t,tm,a,b in r:
        if t<=8:
            if p and lo<tm<hi: ph[t].append(tm-p); cur[t]=tm-p
            p=tm
            if t==0:
                if st and lo<tm<hi:
                    T.append(tm-st)
                    if tm-st>2e6: k=names[max(cur,key=cur.get)]; long[k]+=tm-st; stalls[i].append((tm,st,k))
                st=tm;cur={}
            if t==8: ends[i].append(tm)
        elif t==20: sub[i].append(tm)
        elif t==21:
            done[i].append(tm)
            if sub[i]: logs.append(tm-sub[i][-1])
        elif t==11: W[a,b].setdefault('b',[]).append((i,tm))
        else: W[a,b][t]=tm; W[a,b]['p']=i
print('turn mean %.0f p50 %.0f p99 %.0f p99.9 %.0f; log p50 %.0f p90 %.0f p99 %.0f'%(sum(T)/len(T)/1e3,q(T,.5)/1e3,q(T,.99)/1e3,q(T,.999)/1e3,q(logs,.5)/1e3,q(logs,.9)/1e3,q(logs,.99)/1e3))
print(' | '.join('%s %.0f/%.0f/%.0f'%(names[t],sum(ph[t])/len(T)/1e3,q(ph[t],.99)/1e3,max(ph[t])/1e3) for t in [1,2,3,4,5,6,7,8,0]))
print('time in turns over 2 ms, %:',{k:round(100*v/sum(T),2) for k,v in long.items()})
rows=[]
def nx(l,t):
    k=bisect.bisect_left(l,t); return l[k] if k<len(l) else hi
for w in W.values():
    if 12 in w and len(w.get('b',[]))==2 and lo<w[9]<hi-100e6:
        best=None
        for i,t in w['b']+[(w['p'],w[10])]:
            s=nx(sub[i],t); d=nx(done[i],s)
            if not best or d>best[2]: best=(t,s,d)
        t,s,d=best; e=nx(ends[w['p']],w[12])
        rows.append((e-w[9],w[10]-w[9],t-w[10],s-t,d-s,w[12]-d,e-w[12],w[9],e,[w['p']]+[x[0] for x in w['b']]))
rows.sort(); n=len(rows)
print('turns',[round((e[-1]-e[0])/len(e)/1e3) for e in ends],'p99',rows[int(n*.99)][0]//1000)
for nm,rs in [('p45-55',rows[int(n*.45):int(n*.55)]),('p98-99',rows[int(n*.98):int(n*.99)]),('p99+',rows[int(n*.99):])]:
    print(nm,*['%.0f'%(sum(x[k] for x in rs)/len(rs)/1e3) for k in range(7)])

causes=collections.Counter(); episodes=collections.Counter(); slow=rows[int(n*.99):]
for x in slow:
    best=(0,'sync' if x[3]+x[4]>x[0]/2 else 'ordinary turns')
    for i in x[9]:
        k=bisect.bisect_left(stalls[i],(x[7],))
        for e,s,name in stalls[i][k:k+20]: best=max(best,(min(e,x[8])-max(s,x[7]),name))
    causes[best[1]]+=1; episodes[int((x[7]-lo)/1e9)]+=1
print({k:round(100*v/len(slow)) for k,v in causes.most_common()},[round(100*episodes[k]/len(slow)) for k in range(int((hi-lo)/1e9)+1)])
