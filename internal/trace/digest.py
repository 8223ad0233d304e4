import glob,os,collections as C,statistics as S
ev=[];sl=[]
fs=sorted(glob.glob('/tmp/tail4/trace/*'),key=lambda f:int(f.split('.')[-1]));n=0
for f in fs:
    w=os.path.basename(f).split('.')[0];L=open(f).readlines()
    if w=='drill':w='d%d'%n;n+=1
    for l in L:
        k,a,b,v=l.split()
        (sl if k.startswith('slice') else ev).append((k,int(a),int(b),int(v),w))
t0=min(s[1] for s in sl);t1=max(s[2] for s in sl)
print('live',max(e[3] for e in ev if e[0]=='live' and e[4][0]!='d'),end=' ')
ev=[e for e in ev if e[2]>t0 and e[1]<t1 and e[0]!='live']
ev=[(('D' if e[4][0]=='d' and e[0]!='sweep' else '')+e[0],)+e[1:] for e in ev]
print(' '.join('%s:%dx%d'%(k,c,S.median(e[3] for e in ev if e[0]==k)) for k,c in C.Counter(e[0] for e in ev).items()))
w=[e for e in ev if e[0]=='sweep']
for on in(0,1):
    g=sorted(e[3] for e in ev if e[0]=='Dcgap' and any(x[1]<e[1]<x[2] for x in w)==on)
    if g:print('cgap',[g[len(g)*q//100] for q in(50,75,90,98)],end=' ')
ev=[e for e in ev if e[0] not in('Dcgap','gap','busy','wait','scan','Dscan','close')]
sl=[(s,[e for e in ev if e[1]<s[2]+25 and e[2]>s[1]]) for s in sl if s[1]>t0+2000]
for sw in(0,1):
    g=[(s[3],{e[0]+(e[4][0] if e[0] in('snap','gc','late') else '') for e in es}) for s,es in sl if any(e[0]=='sweep' for e in es)==sw]
    if not g:continue
    print('sweep' if sw else 'calm','med',S.median(v for v,_ in g),' '.join('%s=%.0f'%(k,S.mean(v for v,ks in g if k in ks)) for k in sorted(set().union(*(k for _,k in g)))))
for sw in(0,1) if os.getenv('TRACE_KNOBS') else():
    g=[(s[1]//400,s[3]) for s,es in sl if any(e[0]=='sweep' for e in es)==sw and s[1]//400==(s[2]+10)//400]
    print('knobs',[[round(S.mean(min(v,40) for k,v in g if k>>b&1==on),1) for on in(0,1)] for b in range(3)])
print('WB',[((e[1]-t0)//100/10,e[3]) for e in ev if e[0]=='WB'][:8])
seen=[];left=800
for s,es in sorted(sl,key=lambda x:-x[0][3]):
    if any(abs(s[1]-t)<400 for t in seen):continue
    seen.append(s[1]);d=C.defaultdict(dict)
    for e in es:d[e[0]][e[4]]=max(d[e[0]].get(e[4],0),e[3])
    l='%.1f %d%s '%((s[1]-t0)/1000,s[3],s[0][5:])+' '.join(k+':'+(''.join(m) if len(m)<3 else '%dx'%len(m))+('' if k=='snap' else '=%d'%max(m.values())) for k,m in d.items() if k!='sweep')
    left-=len(l)+1
    if left<0:break
    print(l)
