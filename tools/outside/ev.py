import json,sys,time
for l in open(sys.argv[1]+'/events'):
    e=json.loads(l)
    if e['kind'] not in('look','volumes','order') or e['kind']=='order' and len(sys.argv)>2: print(time.strftime('%T',time.gmtime(e.pop('at'))), *[f"{v}" for k,v in e.items() if k!='sent'])
