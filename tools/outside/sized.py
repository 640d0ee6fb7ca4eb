import json,sys,collections
d=sys.argv[1];T=json.load(open(d+'/conf.json'))['tasks'];ev=[json.loads(l) for l in open(d+'/events')];b=next(e['at'] for e in ev if e['kind']=='began')
R=collections.defaultdict(list)
for l in open(d+'/record'):
    if l[0]=='C': r=json.loads(l[2:]);R[r['task']].append(r)
for i,t in enumerate(T):
    if 'size' in t and R[i]:
        got={r['b'] for r in R[i] if 'digest' in r}
        print(t['name'],t['size'],len(got),len(got)*t['size'],[sum(r['aggregated'] for r in e['out']) for e in ev if e['kind']=='look' and e['final'] and e['args']==['ledger',t['name']]],[(r['b'],r['status'],r['stage'],round(r['got']-b)) for r in R[i] if r['why']=='first'][-1:])
