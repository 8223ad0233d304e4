# sum.py OUT ERR: the median second of each setting, apart for calm and for sweeps
import json,sys,statistics as st,collections
r=json.loads(open(sys.argv[1]).read().strip().split('\n')[-1])
T={int(f[1]):f[2:] for f in map(str.split,open(sys.argv[2])) if f[:1]==['TRIAL']}
G=collections.defaultdict(list)
for s,w in enumerate(r['each']):
    if s<2 or s not in T: continue
    U=r['upgrades'] or []
    if any(u['submitted_s']-1<s<u['active_s']+.5 for u in U): continue
    G['sweep' if any(u['active_s']<s<u['migrated_s']-.5 for u in U) else 'calm',T[s][0]].append((w['p50_ms'],w['write_p99_ms'],w['floor_p99_ms'] or 0,int(T[s][1])/100,int(T[s][2])/100))
print(r['violations'],'el',r['elections'],'cores',r['all_replica_cores'],r['drill_cores'],[(round(u['active_s']),round(u['migrated_s'])) for u in r['upgrades'] or []])
for k,v in sorted(G.items()):
    m=[st.median(c) for c in zip(*v)]
    print(*k,'p50 %.1f p99 %.1f fl %.1f cpu %.1f st %.1f'%tuple(m),*(round(x[1]) for x in v))
